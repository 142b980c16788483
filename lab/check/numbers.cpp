#include "lab/check/numbers.h"

#include <fmt/format.h>
#include <xxhash.h>

namespace lockstep::lab {
namespace {

/// Two edges that have played one epoch for so long must number it alike.
constexpr Duration kAgreeWithin = 2s;
/// A receiver that merges two legs waits for the slower for no longer.
constexpr Duration kMergeWindow = 500ms;
/// After a longer silence a receiver starts afresh, since 16 bits may have wrapped.
constexpr Duration kReceiverForgets = 10s;

std::uint64_t hash_of(ByteView bytes) { return XXH3_64bits(bytes.data(), bytes.size()); }

}  // namespace

NumberedFrame NumberedOutputs::add(TrueTime now, const Frame& frame) {
  const io::RtpHeader header = rtp_.header(frame, 0);
  const auto big_endian = [&](size_t first, size_t count) {
    std::uint32_t value = 0;
    for (size_t i = first; i < first + count; ++i) value = (value << 8U) | header.at(i);
    return value;
  };
  NumberedFrame numbered{.when = now,
                         .epoch = frame.epoch,
                         .picture = hash_of(frame.bytes),
                         .first_sequence = static_cast<std::uint16_t>(big_endian(2, 2)),
                         .datagrams = static_cast<std::uint16_t>(datagrams_for(frame.bytes.size())),
                         .stamp = big_endian(4, 4)};
  for (const auto& part : packager_.add(frame).parts) {
    numbered.parts.emplace_back(part.name, hash_of(part.bytes));
  }
  if (packager_.playlist().segments.empty()) return numbered;
  const Segment& segment = packager_.playlist().segments.back();
  const MediaName name{segment.tag, segment.number};
  const bool is_new = std::exchange(segment_, name) != name;
  if (is_new && frame.traits.keyframe && !segment.ended && segment.parts.empty()) {
    numbered.opens_segment = segment.number;
  }
  return numbered;
}

NumberAudit::NumberAudit(const World& world, Checker& checker, size_t feed)
    : world_(world), checker_(checker) {
  if (const FeedSpec& spec = world.feed_spec(feed); spec.loop)
    half_a_round_ = from_seconds(0.5 * spec.loop->groups * spec.keyframe_every / spec.fps);
}

void NumberAudit::add(NodeIndex edge, const NumberedFrame& frame) {
  const auto [found, is_first] = edges_.try_emplace(edge);
  Edge& past = found->second;
  if (!is_first) check_order(edge, past, frame);
  if (is_first || past.last.epoch != frame.epoch) past.epoch_since = frame.when;
  if (frame.when >= past.epoch_since + kAgreeWithin) check_agreement(edge, frame);
  check_sequences(edge, frame);
  check_names(edge, frame);
  past.last = frame;
  if (frame.opens_segment) past.segment = frame.opens_segment;
}

void NumberAudit::check_order(NodeIndex edge, const Edge& past, const NumberedFrame& frame) {
  if (frame.opens_segment && frame.opens_segment <= past.segment) {
    breach(edge, frame, "segment_back",
           fmt::format("segment {} came after {}", *frame.opens_segment, *past.segment));
  }
  if (frame.when > past.last.when + kReceiverForgets) return;
  const auto step = static_cast<std::int16_t>(frame.first_sequence - past.last.first_sequence -
                                              past.last.datagrams);
  if (step < 0) breach(edge, frame, "rtp_back", fmt::format("the sequence moved by {}", step));
  if (const auto ticks = static_cast<std::int32_t>(frame.stamp - past.last.stamp); ticks < 0) {
    breach(edge, frame, "rtp_back", fmt::format("the time stamp moved by {}", ticks));
  }
}

void NumberAudit::check_agreement(NodeIndex edge, const NumberedFrame& frame) {
  for (; !recent_order_.empty() && recent_order_.front().first + kAgreeWithin < frame.when;
       recent_order_.pop_front()) {
    recent_.erase(recent_order_.front().second);
  }
  const std::pair key{frame.epoch, frame.picture};
  const auto [found, is_first] =
      recent_.try_emplace(key, Sent{edge, frame.first_sequence, frame.stamp});
  if (is_first) recent_order_.emplace_back(frame.when, key);
  const Sent& other = found->second;
  if (other.first_sequence == frame.first_sequence && other.stamp == frame.stamp) return;
  breach(
      edge, frame, "rtp_differs",
      fmt::format("sequence {} and stamp {}, where {} has {} and {}", frame.first_sequence,
                  frame.stamp, world_.nodes()[other.edge].name, other.first_sequence, other.stamp));
}

void NumberAudit::check_sequences(NodeIndex edge, const NumberedFrame& frame) {
  std::optional<NodeIndex> rival;
  for (std::uint16_t index = 0; index < frame.datagrams; ++index) {
    Datagram& held = datagrams_[static_cast<std::uint16_t>(frame.first_sequence + index)];
    if (frame.when > held.when + kMergeWindow) {
      held = {frame.when, frame.picture, index, edge};
    } else if (held.edge != edge && (held.picture != frame.picture || held.index != index)) {
      rival = held.edge;
    }
  }
  if (!rival) return;
  breach(edge, frame, "rtp_reused",
         fmt::format("{} sent other bytes under its sequence numbers, from {}",
                     world_.nodes()[*rival].name, frame.first_sequence));
}

void NumberAudit::check_names(NodeIndex edge, const NumberedFrame& frame) {
  for (const auto& [name, content] : frame.parts) {
    if (contents_.try_emplace(name, content).first->second == content) continue;
    breach(edge, frame, "part_differs", name.to_string() + " has other bytes at another edge");
  }
  // Each source plays the slate in its own time.
  if (!frame.opens_segment || checker_.is_slate(frame.picture)) return;
  const std::pair opened{*frame.opens_segment, frame.when};
  auto& known = segment_numbers_.try_emplace(frame.picture, opened).first->second;
  if (frame.when - known.second > half_a_round_) known = opened;
  const std::uint64_t number = known.first;
  if (number == *frame.opens_segment) return;
  breach(edge, frame, "segment_renumbered",
         fmt::format("segment {} is {} at another edge", *frame.opens_segment, number));
}

void NumberAudit::breach(NodeIndex edge, const NumberedFrame& frame, std::string kind,
                         std::string detail) {
  checker_.breach(edge,
                  {std::move(kind), world_.nodes()[edge].name, 1, frame.when, std::move(detail)});
}

}  // namespace lockstep::lab
