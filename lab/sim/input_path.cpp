#include "lab/sim/input_path.h"

#include <algorithm>

#include "lab/world/encoder.h"

namespace lockstep::lab {
namespace {

/// As srt-live-transmit does: it gives up a silent peer, and holds its input while it calls again.
constexpr Duration kSrtGivesUp = 5s;
constexpr Duration kSrtBacklog = 1s;
constexpr InputSender kCountingSender{.under_way = true, .may_hide_loss = false};

}  // namespace

InputPath::InputPath(const World& world, NodeIndex source)
    : spec_(world.scenario().source.input),
      is_srt_(spec_.srt == world.nodes()[source].name),
      tells_of_loss_(is_srt_ || spec_.rtp),
      random_(world.random("input", source)),
      connections_(world.feeds()) {}

void InputPath::add(TrueTime sent, size_t feed, ByteView bytes) {
  if (waiting_.size() >= kSocketPackets) return lose(feed, bytes.size());
  if (std::exchange(last_sent_, sent) != sent) {
    const Duration delay = (is_srt_ ? InputSpec::kSrtLatency : 0ms) +
                           from_seconds(to_seconds(spec_.jitter) * random_.uniform());
    last_arrived_ = std::max(last_arrived_, sent + delay);
  }
  PacketPtr packet = new_packet();
  packet->feed = feed;
  packet->size = bytes.size();
  std::ranges::copy(bytes, packet->storage.begin());
  const Connection connection = std::exchange(connections_[feed], {.is_new = false});
  waiting_.push_back(
      {std::move(packet), last_arrived_,
       tells_of_loss_ && connection.is_new ? std::optional(kCountingSender) : std::nullopt,
       connection.lost_bytes});
}

void InputPath::lose(size_t feed, size_t bytes) {
  // RTP tells how many datagrams are missing, and not how full they were.
  if (tells_of_loss_) connections_[feed].lost_bytes += is_srt_ ? bytes : Encoder::kDatagramBytes;
}

void InputPath::open() {
  waiting_.clear();
  std::ranges::fill(connections_, Connection{});
}

void InputPath::thaw(TrueTime now) {
  readable_from_ = now + from_seconds(to_seconds(spec_.thaw) * random_.uniform());
  if (!is_srt_ || now < frozen_at_ + kSrtGivesUp) return;
  std::erase_if(waiting_, [&](const Datagram& held) { return held.arrived < now - kSrtBacklog; });
  std::ranges::fill(connections_, Connection{});
  for (Datagram& held : waiting_) {
    held.arrived = last_arrived_ = std::max(last_arrived_, now + InputSpec::kSrtLatency);
    if (std::exchange(connections_[held.packet->feed].is_new, false))
      held.new_sender = kCountingSender;
  }
}

InputPath::Datagram InputPath::take() {
  Datagram first = std::move(waiting_.front());
  waiting_.pop_front();
  return first;
}

}  // namespace lockstep::lab
