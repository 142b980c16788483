#include "core/egress/pacer.h"

#include <algorithm>
#include <array>
#include <utility>

#include "core/base/invariant.h"
#include "core/egress/rtp_numbering.h"
#include "core/ts/packet.h"

namespace lockstep {
namespace {

/// How long a frame's last packets wait for the next frame. The source leaves room after a pause of
/// half of this, so the rest of their datagram never comes later.
constexpr Duration kLongestWait = 2 * Marks::Pace::kPause;
/// Filler that is later than this is left out, rather than sent in a burst.
constexpr Duration kMostFillerAtOnce = 50ms;
/// A host that wakes so late has stalled. The frames that it held up then come within the grace.
constexpr Duration kShortestStall = 2ms;
constexpr Duration kGraceAfterStall = 40ms;
/// A twin that had the frame before sends this datagram whole, and should be first with it.
constexpr Duration kShortDatagramWaits = 6ms;
constexpr Duration kMostSkew = 17ms;
/// A source's stamps run on through so much of a pause, and filler must not get ahead of them.
constexpr Duration kLongestStampedPause = 2h;

std::uint64_t round_up(std::uint64_t count, std::uint64_t step) {
  return (count + step - 1) / step * step;
}

Bytes null_packet() {
  Bytes packet(ts::kPacketBytes, 0xff);
  std::ranges::copy(std::array<std::uint8_t, 4>{ts::kSyncByte, 0x1f, 0xff, 0x10}, packet.begin());
  return packet;
}

}  // namespace

Pacer::Pacer(const Settings& settings)
    : settings_(settings), packets_in_datagram_(settings.datagram_bytes / ts::kPacketBytes) {}

std::vector<Pacer::Datagram> Pacer::cut(const Frame& frame, LocalTime due) {
  ENSURE_IN_TESTS(ready_.empty(), "every closed datagram has been handed out");
  const std::optional<Marks::Pace> pace = marks_of(frame).value_or(Marks{}).pace;
  // While a source counts too low, or after too much filler, this counts on by itself.
  std::uint64_t first = std::max(place_of(frame), feed_place_);
  if (!pace) first = round_up(first, kRtpPackets);
  std::uint64_t skipped = first - feed_place_;
  // A leap of the feed's count is measured for full datagrams, and could seem a step back in
  // others.
  if (packets_in_datagram_ != kRtpPackets && ends_at_ != kNever)
    skipped = std::min(skipped % (kRtpPackets << 16U), packets_in_datagram_ * kLongestRtpJump);
  Place begins = place_ + skipped;
  if (!pace) begins = round_up(begins, packets_in_datagram_);
  move_to(begins, due);
  if (due - begins_at_ > kStampsCompareFor) last_stamp_.reset();

  pace_ = pace.value_or(Marks::Pace{.stamp = frame.stamp});
  pace_.stamp += std::chrono::floor<StreamTime>(frame.latency).count();
  frame_begins_ = begins;
  begins_at_ = due;
  const Duration span = std::clamp<Duration>(frame.traits.span, 0s, 1s);
  const std::int64_t packets = std::ssize(frame.bytes) / std::int64_t{ts::kPacketBytes};
  // Where the rate varies, a datagram leaves at the time of its first packet, or else its PCR.
  std::optional<LocalTime> leaves;
  for (std::int64_t index = 0; index < packets; ++index) {
    const ByteView packet =
        ByteView(frame.bytes).subspan(index * ts::kPacketBytes, ts::kPacketBytes);
    const LocalTime time = due + (span * index / packets);
    const bool has_pcr = !pace && ts::Packet(packet).pcr();
    if (has_pcr && !settings_.is_rtp) close_datagram(leaves.value_or(time));
    if (pace || open_.empty() || (has_pcr && leaves != due)) leaves = time;
    add(packet, leaves.value_or(time));
  }
  feed_place_ = first + packets;
  source_ends_ = frame.first_packet + packets;
  room_ = place_of(frame) - frame.first_packet;
  has_filled_ = false;
  has_had_grace_ = false;
  if (!pace) {
    close_datagram(leaves.value_or(due));
    ENSURE_IN_TESTS(open_.empty(), "a frame without a pace shares no datagram with the next");
    feed_place_ = round_up(first + packets, kRtpPackets);
  }
  frame_ends_ = place_;
  ends_at_ = due + span;
  return std::exchange(ready_, {});
}

std::uint64_t Pacer::place_of(const Frame& frame) const {
  return frame.first_packet + (settings_.fills ? marks_of(frame).value_or(Marks{}).room() : 0);
}

bool Pacer::has_outrun(const Frame& frame) const {
  const bool is_counted_too_low = frame.first_packet < source_ends_;
  const bool has_less_room = place_of(frame) - frame.first_packet < room_;
  return !is_counted_too_low && place_of(frame) < feed_place_ && (has_filled_ || has_less_room);
}

void Pacer::move_to(Place place, LocalTime now) {
  // No header shows a leap by whole circles, so the open datagram must go on through it.
  const Place circle = packets_in_datagram_ << 16U;
  if ((place - place_) % circle == 0) place_ = place;
  const auto skipped = static_cast<std::int64_t>(std::min<Place>(place - place_, INT32_MAX));
  const bool can_fill = settings_.fills && pace_.packet_time != 0;
  if (can_fill && time_of(skipped) <= kMostFillerAtOnce) add_nulls(place, now);
  const Place datagram_begins = place - (place % packets_in_datagram_);
  if (datagram_begins > place_) {
    if (can_fill) add_nulls(round_up(place_, packets_in_datagram_), now);
    close_datagram(now);
    place_ = datagram_begins;
  }
  if (settings_.fills) add_nulls(place, now);
  place_ = place;
}

void Pacer::add(ByteView packet, LocalTime time) {
  open_.insert(open_.end(), packet.begin(), packet.end());
  if (++place_ % packets_in_datagram_ != 0) return;
  const bool is_short = open_.size() < settings_.datagram_bytes;
  close_datagram(is_short && settings_.is_rtp ? std::max(time, begins_at_ + kShortDatagramWaits)
                                              : time);
}

void Pacer::add_nulls(Place until, LocalTime time) {
  static const Bytes kNull = null_packet();
  while (place_ < until) {
    ++filler_in_open_;
    add(kNull, time);
  }
}

void Pacer::close_datagram(LocalTime time) {
  ENSURE_IN_TESTS(open_.size() % ts::kPacketBytes == 0, "a datagram holds whole packets");
  ENSURE_IN_TESTS(filler_in_open_ * ts::kPacketBytes <= open_.size(),
                  "filler is counted only in the open datagram");
  if (open_.empty()) return;
  place_ = round_up(place_, packets_in_datagram_);
  const Place begins = place_ - packets_in_datagram_;
  const auto packets = static_cast<std::int64_t>(begins - frame_begins_);
  std::uint32_t stamp = time_of(packets) < kLongestStampedPause ? pace_.stamp_at(packets)
                                                                : last_stamp_.value_or(pace_.stamp);
  if (last_stamp_ && stamps_apart(*last_stamp_, stamp) < 0s) stamp = *last_stamp_;
  last_stamp_ = stamp;
  const DatagramNumber number = begins / packets_in_datagram_;
  const bool is_short = pace_.packet_time != 0 && open_.size() < settings_.datagram_bytes;
  const bool is_padded = std::exchange(filler_in_open_, 0) % packets_in_datagram_ != 0;
  ready_.push_back({.due = time,
                    .header = io::rtp_header(number, stamp, kRtpSource),
                    .bytes = std::exchange(open_, {}),
                    .number = is_short || is_padded ? std::nullopt : std::optional(number)});
}

Duration Pacer::time_of(std::int64_t packets) const {
  return from_seconds(static_cast<double>(packets) * pace_.packet_time /
                      (Marks::Pace::kUnitsInTick * ts::kTicksPerSecond));
}

LocalTime Pacer::next_wake() const { return std::max(end_of_wait(), grace_ends_); }

LocalTime Pacer::end_of_wait() const {
  if (!settings_.fills || pace_.packet_time == 0) {
    return open_.empty() ? kNever : std::max(ends_at_, expected_at_) + kLongestWait;
  }
  const Place full = round_up(place_ + 1, packets_in_datagram_);
  return ends_at_ + Marks::Pace::kFillerLag +
         time_of(static_cast<std::int64_t>(full - frame_ends_));
}

std::vector<Pacer::Datagram> Pacer::go_without_frame(LocalTime now) {
  if (now < next_wake()) return {};
  if (settings_.takes_late && !has_had_grace_ && now - end_of_wait() > kShortestStall) {
    grace_ends_ = now + kGraceAfterStall;
    has_had_grace_ = true;
    return {};
  }
  has_had_grace_ = false;
  const Place before = place_;
  // Its number has left with it, so the rest of that datagram is given up.
  if (!settings_.fills || pace_.packet_time == 0) close_datagram(now);
  while (end_of_wait() <= now) {
    const LocalTime due = end_of_wait();
    const Place full = round_up(place_ + 1, packets_in_datagram_);
    if (open_.empty() && now - due > kMostFillerAtOnce) place_ = full;
    add_nulls(full, due);
  }
  feed_place_ += place_ - before;
  has_filled_ = true;
  return std::exchange(ready_, {});
}

LocalTime Pacer::after_twins(LocalTime now) const {
  if (!settings_.is_rtp || open_.empty()) return now;
  const Duration filling = time_of(static_cast<std::int64_t>(packets_in_datagram_));
  return std::clamp(ends_at_ + filling + kMostSkew, now, now + kLongestWait);
}

void Pacer::go_on(Duration later, bool takes_late) {
  settings_.takes_late = takes_late;
  if (ends_at_ == kNever) return;
  begins_at_ += later;
  ends_at_ += later;
}

std::vector<Pacer::Datagram> Pacer::finish(LocalTime now) {
  // The place stays, so that this never counts ahead of a twin that did not have to wait.
  const Place place = place_;
  close_datagram(now);
  place_ = place;
  return std::exchange(ready_, {});
}

}  // namespace lockstep
