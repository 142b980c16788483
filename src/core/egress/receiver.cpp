#include "core/egress/receiver.h"

#include <utility>

namespace lockstep {
namespace {

/// After so long, a lower number is a new count, as when a source is revoked.
constexpr Duration kMostDoubt = 1s;
/// A receiver that has had nothing for longer takes any number. It is well over the pause of the
/// coldest takeover.
constexpr Duration kReceiverRemembers = 30s;

}  // namespace

bool LastGiven::covers(const Frame& other, LocalTime its_deadline) const {
  if (its_deadline > deadline + kMostDoubt) return false;
  // Two sources may give one picture different numbers.
  return other.number <= frame.number ||
         (other.epoch != frame.epoch && other.capture < frame.capture + kSameMoment);
}

bool Cutter::Settings::cuts_like(const Settings& other) const {
  return paced == other.paced && datagrams.datagram_bytes == other.datagrams.datagram_bytes &&
         datagrams.is_rtp == other.datagrams.is_rtp && datagrams.fills == other.datagrams.fills;
}

Cutter::Cutter(const Settings& settings)
    : settings_(settings),
      pacer_(settings.datagrams),
      numbering_(settings.datagrams.datagram_bytes) {}

void Cutter::hand_to(const Settings& settings) {
  if (settings.cuts_like(settings_)) {
    pacer_.go_on(settings.shift - settings_.shift, settings.datagrams.takes_late);
  } else {
    start_afresh(settings);
    last_.reset();
  }
  settings_ = settings;
}

void Cutter::start_afresh(const Settings& settings) {
  const size_t datagram_bytes = settings.datagrams.datagram_bytes;
  pacer_ = Pacer(settings.datagrams);
  numbering_ = RtpNumbering(datagram_bytes);
  seam_.begin(/*has_twins=*/datagram_bytes == kRtpPayloadBytes);
}

void Cutter::go_on_after(std::uint16_t sequence, std::optional<FeedCount> count,
                         const Settings& before, const Settings& now) {
  const bool has_twins = now.datagrams.datagram_bytes == kRtpPayloadBytes;
  if (!has_twins || !now.cuts_like(before)) {
    seam_.begin_after(sequence, has_twins);
  } else if (count) {
    earlier_run_ = {sequence, *count};
  }
}

// On one timeline the feed's count goes on by itself. A source that has begun another had only its
// disk to go by, which may be old or empty.
void Cutter::follow_earlier_run(const Frame& frame) {
  if (!earlier_run_) return;
  const auto [sequence, count] = *std::exchange(earlier_run_, std::nullopt);
  if (frame.timeline != count.timeline && frame.first_datagram <= count.datagrams)
    seam_.begin_after(sequence, /*has_twins=*/true);
}

// So it is with another feed, or a new source that nobody told of the old one's count. To count on
// from there would part this output from every other edge's for good.
bool Cutter::begins_other_count(const Frame& frame) {
  const DatagramNumber first =
      settings_.paced ? frame.first_packet / kRtpPackets : frame.first_datagram;
  const DatagramNumber whole =
      settings_.paced ? frame.bytes.size() / kRtpPayloadBytes : datagrams_for(frame.bytes.size());
  const std::optional<Last> last =
      std::exchange(last_, Last{{frame.timeline, first + whole}, frame.stamp, frame.capture});
  if (!last) return false;
  const bool is_lower = first < last->end.datagrams;
  const bool seems_lower =
      static_cast<std::uint16_t>(first - last->end.datagrams) > kLongestRtpJump;
  if (last->end.timeline != frame.timeline)
    return is_lower || seems_lower ||
           stamps_apart(frame.stamp, last->stamp) >= RtpSeam::kLongestHold;
  // Such a source may hear of the old count after all and leap to it, and margins can add up.
  return first > last->end.datagrams + kLongestRtpJump &&
         frame.capture < last->capture + kReceiverRemembers;
}

std::vector<io::RtpHeader> Cutter::headers(const Frame& frame) {
  follow_earlier_run(frame);
  if (begins_other_count(frame)) start_afresh(settings_);
  std::vector<io::RtpHeader> headers;
  const size_t step = settings_.datagrams.datagram_bytes;
  for (size_t offset = 0; offset < frame.bytes.size(); offset += step) {
    headers.push_back(numbering_.header(frame, offset));
  }
  seam_.pass(headers);
  return headers;
}

std::vector<Pacer::Datagram> Cutter::cut(const Frame& frame, LocalTime due) {
  follow_earlier_run(frame);
  const bool has_twins = settings_.is_merged && settings_.datagrams.is_rtp &&
                         settings_.datagrams.datagram_bytes == kRtpPayloadBytes;
  if (!begins_other_count(frame) && !(has_twins && pacer_.has_outrun(frame)))
    return joined(pacer_.cut(frame, due));
  // The jumps cost the receiver a moment, but numbers that are not the twin's would spoil all.
  std::vector<Pacer::Datagram> datagrams = joined(pacer_.finish(due));
  start_afresh(settings_);
  std::ranges::move(joined(pacer_.cut(frame, due)), std::back_inserter(datagrams));
  return datagrams;
}

std::vector<Pacer::Datagram> Cutter::go_without_frame(LocalTime now) {
  return joined(pacer_.go_without_frame(now));
}

std::vector<Pacer::Datagram> Cutter::finish(LocalTime now) {
  std::vector<Pacer::Datagram> last = joined(pacer_.finish(now));
  // The rest of that datagram would have its number again.
  if (!last.empty()) seam_.begin(settings_.datagrams.datagram_bytes == kRtpPayloadBytes);
  return last;
}

std::vector<Pacer::Datagram> Cutter::joined(std::vector<Pacer::Datagram> datagrams) {
  if (!settings_.datagrams.is_rtp) return datagrams;
  std::vector<io::RtpHeader> headers(datagrams.size());
  std::ranges::transform(datagrams, headers.begin(), &Pacer::Datagram::header);
  seam_.pass(headers);
  for (size_t i = 0; i < headers.size(); ++i) datagrams[i].header = headers[i];
  return datagrams;
}

}  // namespace lockstep
