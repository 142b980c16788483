#include "core/egress/channel_numbering.h"

#include "core/base/message.h"
#include "core/base/random.h"
#include "core/marks/marks.h"

namespace lockstep {
namespace {

using enum Switcher::Verdict;

/// A receiver takes a jump of half the circle for a step back.
constexpr std::uint16_t kLongestJump = 30'000;
constexpr int kMostJumps = 1 + (UINT16_MAX / kLongestJump);

std::uint16_t jump_towards_zero(std::uint64_t lead) {
  return std::min(static_cast<std::uint16_t>(-lead), kLongestJump);
}

std::uint32_t stamp_of(UtcTime date) {
  using Stamps = std::chrono::duration<std::int64_t, StreamTime::period>;
  // A date in nanoseconds would overflow on the way.
  const auto rounded = std::chrono::floor<std::chrono::microseconds>(date.time_since_epoch());
  return static_cast<std::uint32_t>(std::chrono::floor<Stamps>(rounded).count());
}

}  // namespace

void ChannelNumbering::begin_turn(const Frame& frame, const Turn& turn, Switcher::Choice choice,
                                  bool has_twin) {
  if (!end_) {
    if (leads_.turn.is_part_of(turn)) return;
    leads_ = {};
    leads_.may_differ_from_twin = has_twin && !choice.follows_pause;
    return;
  }
  const bool is_fresh = choice.joins_twins();
  leads_.may_differ_from_twin =
      has_twin && !is_fresh && (leads_.may_differ_from_twin || !choice.follows_last);
  // A turn can be over before twins have come together.
  seeks_feeds_count_ = has_twin && (is_fresh || !choice.follows_last || jumps_left_ > 0);
  jumps_left_ = seeks_feeds_count_ ? kMostJumps : 0;
  if (choice.verdict == kRenews) return;
  leads_.whole = end_->whole - frame.first_datagram;
  leads_.paced = end_->paced - (frame.first_packet / kRtpPackets);
}

Frame ChannelNumbering::renumber(Frame frame, const Turn& turn, Switcher::Choice choice,
                                 bool has_twin) {
  if (choice.verdict != kGoesOn) begin_turn(frame, turn, choice, has_twin);
  if (!leads_.turn.is_part_of(turn)) leads_.turn = {turn.at, turn.feed};
  if (seeks_feeds_count_) {
    jumps_left_ = std::max(jumps_left_ - 1, 0);
    leads_.whole += jump_towards_zero(leads_.whole);
    leads_.paced += jump_towards_zero(leads_.paced);
  }
  frame.first_datagram += leads_.whole;
  frame.first_packet += leads_.paced * kRtpPackets;
  const size_t packets = frame.bytes.size() * kRtpPackets / kRtpPayloadBytes;
  end_ = {frame.first_datagram + datagrams_for(frame.bytes.size()),
          (frame.first_packet + packets + kRtpPackets - 1) / kRtpPackets};

  // By this, an output that restarts knows whether it goes on with the same count.
  frame.timeline = static_cast<TimelineId>(static_cast<std::uint64_t>(frame.timeline) ^
                                           mix(leads_.turn.at.time_since_epoch().count()));
  frame.stamp = stamp_of(frame.capture_utc);
  if (std::optional<Marks> marks = marks_of(frame); marks && marks->pace) {
    marks->pace->stamp = frame.stamp;
    frame.marks = encode_body(*marks);
  }
  return frame;
}

}  // namespace lockstep
