#include "lab/world/download.h"

#include <algorithm>

namespace lockstep::lab {
namespace {

constexpr size_t kSegmentIpBytes = 1500;
constexpr size_t kSegmentPayloadBytes = 1448;
constexpr size_t kAckIpBytes = 52;
/// A segment's time on the sender's own gigabit network.
constexpr Duration kSegmentGap = 12us;
/// While more are queued behind, the receiver answers every second segment.
constexpr std::uint64_t kSegmentsForAck = 2;

}  // namespace

void Download::Pipe::push(TrueTime arrival, const Cubic::Ack& segment) {
  const std::scoped_lock lock(mutex_);
  segments_.emplace_back(segments_.empty() ? arrival : std::max(arrival, segments_.back().first),
                         segment);
}

TrueTime Download::Pipe::next_arrival() {
  const std::scoped_lock lock(mutex_);
  return segments_.empty() ? kEndOfTime : segments_.front().first;
}

Cubic::Ack Download::Pipe::pop() {
  const std::scoped_lock lock(mutex_);
  const Cubic::Ack segment = segments_.front().second;
  segments_.pop_front();
  return segment;
}

Download::Download(const Fault& fault)
    : fault_id_(fault.id),
      node_(fault.target),
      to_({fault.target, fault.line.value_or(0)}),
      one_way_(fault.round_trip / 2),
      end_(fault.end),
      next_send_(fault.begin) {
  if (const auto peer = std::ranges::find(fault.peers, true); peer != fault.peers.end()) {
    from_ = {static_cast<NodeIndex>(peer - fault.peers.begin())};
  }
  if (fault.upload) std::swap(from_, to_);
}

NodeIndex Download::node_of(Half half) const {
  return place_of(half).value_or(NodeLine{node_}).node;
}

std::optional<TrueTime> Download::send(Half half, TrueTime now, Port& port, size_t ip_bytes) const {
  const std::optional<NodeLine>& own = place_of(half);
  const std::optional<NodeLine>& other = half == Half::kSender ? to_ : from_;
  const std::optional<TrueTime> gone = own ? port.send_other(now, own->line, other, ip_bytes) : now;
  return gone ? std::optional(*gone + one_way_) : std::nullopt;
}

std::optional<TrueTime> Download::receive(Half half, TrueTime now, Port& port,
                                          size_t ip_bytes) const {
  const std::optional<NodeLine>& own = place_of(half);
  return own ? port.receive_other(now, own->line, ip_bytes) : now;
}

TrueTime Download::next_time(Half half) {
  if (half == Half::kReceiver) {
    return std::min(to_receiver_.next_arrival(), in_receivers_queue_.next_arrival());
  }
  const TrueTime next =
      std::min({to_sender_.next_arrival(), in_senders_queue_.next_arrival(), cubic_.timeout_at(),
                cubic_.may_send() ? next_send_ : kEndOfTime});
  return next < end_ ? next : kEndOfTime;
}

void Download::step(Half half, TrueTime now, Port& port) {
  half == Half::kSender ? step_sender(now, port) : step_receiver(now, port);
}

void Download::step_sender(TrueTime now, Port& port) {
  next_send_ = std::max(next_send_, now);
  if (to_sender_.next_arrival() <= now) {
    const Cubic::Ack ack = to_sender_.pop();
    if (const auto through = receive(Half::kSender, now, port, kAckIpBytes)) {
      in_senders_queue_.push(*through, ack);
    }
  } else if (in_senders_queue_.next_arrival() <= now) {
    cubic_.handle_ack(now, in_senders_queue_.pop());
  } else if (cubic_.timeout_at() <= now) {
    cubic_.handle_timeout();
  } else {
    const Cubic::Ack segment{.number = cubic_.send(now), .sent = now};
    next_send_ += kSegmentGap;
    if (const auto arrival = send(Half::kSender, now, port, kSegmentIpBytes)) {
      to_receiver_.push(*arrival, segment);
    }
  }
}

void Download::step_receiver(TrueTime now, Port& port) {
  if (to_receiver_.next_arrival() <= now) {
    const Cubic::Ack segment = to_receiver_.pop();
    if (const auto through = receive(Half::kReceiver, now, port, kSegmentIpBytes)) {
      in_receivers_queue_.push(*through, segment);
    }
    return;
  }
  Cubic::Ack ack = in_receivers_queue_.pop();
  ack.arrived = ++arrived_;
  if (port.is_measured(now) && now < end_) measured_bytes_ += kSegmentPayloadBytes;
  if (arrived_ % kSegmentsForAck != 0 && in_receivers_queue_.next_arrival() != kEndOfTime) return;
  if (const auto arrival = send(Half::kReceiver, now, port, kAckIpBytes)) {
    to_sender_.push(*arrival, ack);
  }
}

}  // namespace lockstep::lab
