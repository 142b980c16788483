#include "lab/sim/input_legs.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/input/rtp.h"
#include "core/ts/replay_schedule.h"
#include "lab/sim/input_path.h"
#include "lab/world/encoder.h"

namespace lockstep::lab {
namespace {

/// The program looks at its input at least so often.
constexpr Duration kReadEvery = 10ms;
constexpr Duration kSlateFrameTime = Duration(1s) / Encoder::kSlateFps;

bool loses(const Fault& fault, TrueTime frame_begins, TrueTime arrives) {
  if (fault.kind == FaultKind::kHoldLeg) return false;
  // A new connection begins with a whole frame.
  if (fault.kind == FaultKind::kReconnectLeg)
    return fault.begin <= arrives && frame_begins < fault.end;
  return fault.covers(arrives);
}

Address sender_at(std::uint16_t port) {
  return Address::parse(fmt::format("192.0.2.1:{}", port)).value();
}

}  // namespace

InputLegs::InputLegs(const World& world, NodeIndex source, size_t feed, EventSink& events)
    : spec_(world.scenario().source.input),
      events_(events),
      transport_delay_(spec_.srt == world.nodes()[source].name ? InputSpec::kSrtLatency : 0ms),
      jitter_(world.random("legs", source, feed)) {
  for (size_t place = 0; place < spec_.legs.size(); ++place) {
    if (spec_.legs[place].source != source) continue;
    Leg& leg = legs_.emplace_back(Leg{.spec = spec_.legs[place]});
    if (leg.spec.slate) slate_ = Encoder::slate(world);
    std::ranges::copy_if(world.faults(), std::back_inserter(leg.faults), [&](const Fault& fault) {
      return is_of_leg(fault.kind) ? fault.leg == place
                                   : fault.kind == FaultKind::kCutInput && fault.target == source;
    });
  }
}

void InputLegs::add(const MuxedFrame& frame) {
  for (Leg& leg : legs_) {
    if (!leg.spec.slate) send(leg, frame);
  }
}

void InputLegs::send(Leg& leg, const MuxedFrame& frame) {
  const TrueTime begins = frame.begins + spec_.lag_of(leg.spec);
  bool second_muxer = leg.spec.second_muxer;
  std::uint16_t port = 1000 + (100 * frame.run);
  for (const Fault& fault : leg.faults) {
    if (fault.kind != FaultKind::kReconnectLeg || fault.end > begins) continue;
    second_muxer ^= fault.changes_muxer;
    ++port;
  }
  if (second_muxer != frame.second_muxer) return;

  // Legs of one sender have the same RTP headers, as SMPTE ST 2022-7 asks.
  const std::uint64_t sender = mix((2 * port) + (second_muxer ? 1 : 0));
  if (std::exchange(leg.port, port) != port) leg.sequence = sender >> 48U;
  const Duration delay =
      transport_delay_ + from_seconds(to_seconds(spec_.jitter) * jitter_.uniform());
  const Duration gap = frame.takes / std::max(datagrams_in(frame.bytes.size()) - 1, 1);
  TrueTime next = begins;
  for (ByteView rest = frame.bytes; !rest.empty(); next += gap) {
    Datagram datagram{next, port};
    if (leg.spec.rtp) {
      const auto stamp = static_cast<std::uint32_t>((frame.begins - kFeedStart) * 9 / 100us);
      std::ranges::copy(io::rtp_header(leg.sequence++, stamp, sender),
                        std::back_inserter(datagram.bytes));
    }
    const size_t size = next_datagram_size(rest.size());
    std::ranges::copy(std::exchange(rest, rest.subspan(size)).first(size),
                      std::back_inserter(datagram.bytes));
    if (std::ranges::any_of(leg.faults, [&](const Fault& one) { return loses(one, begins, next); }))
      continue;
    for (const Fault& fault : leg.faults) {
      if (fault.kind == FaultKind::kHoldLeg)
        datagram.arrives = std::max(datagram.arrives, fault.held_until(next));
    }
    datagram.arrives = leg.last_arrival = std::max(leg.last_arrival, datagram.arrives + delay);
    leg.on_the_way.push_back(std::move(datagram));
  }
}

void InputLegs::open(TrueTime now) {
  opened_ = last_read_ = now;
  takes_over_ = false;
  merge_.emplace(std::vector<std::string>{}, events_);
  std::vector<io::Legs::Id> ids;
  for (Leg& leg : legs_) {
    leg.reader = std::make_unique<Reader>([this, index = ids.size()](io::Chunk chunk) {
      chunks_.emplace_back(index, std::move(chunk));
    });
    ids.push_back(merge_->open(fmt::format("leg-{}", ids.size()),
                               {.is_slate = leg.spec.slate, .has_history = !leg.spec.slate}));
    std::erase_if(leg.on_the_way, [now](const Datagram& sent) { return sent.arrives < now; });
    leg.has_overflowed = false;
    leg.history.reset();
    leg.slate_frame = 0;
    leg.slate_began = now;
  }
  merge_->list({}, ids);
}

void InputLegs::begin_history() {
  for (Leg& leg : legs_) leg.history.emplace();
}

void InputLegs::hand_over(TrueTime now) {
  std::vector<std::vector<Datagram>> histories;
  histories.reserve(legs_.size());
  for (Leg& leg : legs_) histories.push_back(std::move(leg.history).value());
  open(now);
  takes_over_ = true;
  for (size_t index = 0; const std::vector<Datagram>& history : histories) {
    Leg& leg = legs_[index++];
    leg.on_the_way.insert(leg.on_the_way.begin(), history.begin(), history.end());
    leg.replayed = history.size();
  }
}

TrueTime InputLegs::Leg::next_slate_time() const {
  // The tables that open the clip go with its first picture.
  return slate_began + (kSlateFrameTime * (std::max<size_t>(slate_frame, 1) - 1));
}

TrueTime InputLegs::next_time(const Oscillator& oscillator) const {
  TrueTime next = last_read_ + kReadEvery;
  for (const Leg& leg : legs_) {
    if (leg.spec.slate) next = std::min(next, leg.next_slate_time());
    if (!leg.on_the_way.empty()) next = std::min(next, leg.on_the_way.front().arrives);
    const LocalTime wake =
        std::min(leg.reader->lock.next_wake(), leg.reader->unwrapper.next_wake());
    if (wake < oscillator.read(next)) next = std::max(oscillator.when(wake), last_read_ + 1us);
  }
  return next;
}

void InputLegs::read(TrueTime now, const Oscillator& oscillator, Node& source) {
  last_read_ = now;
  for (size_t index = 0; index < legs_.size(); ++index) {
    legs_[index].spec.slate ? read_slate(index, now, oscillator)
                            : read_socket(legs_[index], now, oscillator);
  }
  // The legs' threads run side by side.
  std::ranges::stable_sort(chunks_, {}, [](const auto& entry) { return entry.second.arrived; });
  const LocalTime local = oscillator.read(now);
  merge_->set_slack(source.input_slack());
  if (std::exchange(takes_over_, false))
    merge_->take_over(local, source.inherited_input(), std::exchange(chunks_, {}), source.input());
  for (auto& [index, chunk] : std::exchange(chunks_, {}))
    merge_->add(local, index, std::move(chunk));
  merge_->advance(local, source.input());
}

void InputLegs::read_socket(Leg& leg, TrueTime now, const Oscillator& oscillator) {
  const LocalTime local = oscillator.read(now);
  size_t held = 0;
  const size_t room = InputPath::kSocketPackets + std::exchange(leg.replayed, 0);
  for (; !leg.on_the_way.empty() && leg.on_the_way.front().arrives <= now;
       leg.on_the_way.pop_front()) {
    Datagram& datagram = leg.on_the_way.front();
    if (++held > room) {
      leg.has_overflowed = true;
      continue;
    }
    if (leg.history) leg.history->push_back(datagram);
    if (std::exchange(leg.has_overflowed, false)) leg.reader->lock.note_loss();
    leg.reader->lock.add(sender_at(datagram.port),
                         {.arrived = std::min(local, oscillator.read(datagram.arrives)),
                          .bytes = std::move(datagram.bytes),
                          .under_way = datagram.arrives < opened_ + io::SenderLock::kSilence,
                          .may_hide_loss = true});
  }
  leg.reader->lock.advance(local);
  leg.reader->unwrapper.advance(local);
}

void InputLegs::read_slate(size_t index, TrueTime now, const Oscillator& oscillator) {
  Leg& leg = legs_[index];
  if (const Duration lag = now - leg.next_slate_time(); lag > ts::kMostLoopLag)
    leg.slate_began += lag;
  while (leg.next_slate_time() <= now) {
    chunks_.emplace_back(
        index,
        io::Chunk{.arrived = std::min(oscillator.read(now), oscillator.read(leg.next_slate_time())),
                  .bytes = slate_[leg.slate_frame],
                  .join = leg.slate_frame == 0 ? io::Join::kNewSender : io::Join::kFollows});
    if (++leg.slate_frame < slate_.size()) continue;
    leg.slate_began = leg.next_slate_time();
    leg.slate_frame = 0;
  }
}

}  // namespace lockstep::lab
