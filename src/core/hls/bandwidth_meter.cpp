#include "core/hls/bandwidth_meter.h"

#include <algorithm>
#include <utility>

namespace lockstep {
namespace {

constexpr double kSpellSeconds = 1800;
constexpr double kTrustedAfterSeconds = 30;
/// A still picture takes a tenth of this, and sport at least twice as much.
constexpr double kMovingBitsInPixel = 0.015;
/// The headers that even a picture with no change has.
constexpr double kBitsInAnyPicture = 8 * 64;
/// A busier scene may be yet to come.
constexpr double kHeadroom = 1.2;
/// Apple lets a live segment's rate be so much over BANDWIDTH.
constexpr double kAllowedExcess = 1.25;
constexpr double kPacketOverhead = 188.0 / 184;

double seconds_of(StreamTime time) { return std::chrono::duration<double>(time).count(); }

}  // namespace

/// A segment that is short, or has only begun, is mostly its keyframe.
double BandwidthMeter::Tally::per_second(double count) const {
  return count / std::max(seconds, 0.9);
}

void BandwidthMeter::Peaks::raise_to(const Peaks& other) {
  all_bps = std::max(all_bps, other.all_bps);
  other_bps = std::max(other_bps, other.other_bps);
}

void BandwidthMeter::add(const Frame& frame, const Marks& marks, size_t video_bytes) {
  if (open_ && open_->segment != marks.segment) {
    if (marks.segment == open_->segment + 1) open_->seconds = seconds_of(marks.previous.length);
    end_segment();
  }
  if (!marks.in_segment()) return;
  const double video_bits = 8 * static_cast<double>(video_bytes);
  if (!open_) {
    open_ = {.segment = marks.segment};
  } else if (video_bytes > 0) {
    open_->later_bits += std::max(video_bits - kBitsInAnyPicture, 0.0);
    ++open_->later_pictures;
  }
  const double bits = 8 * static_cast<double>(frame.bytes.size() +
                                              (marks.opens_segment() ? frame.opening.size() : 0));
  open_->seconds = seconds_of(marks.position) + to_seconds(frame.traits.span);
  open_->bits += bits;
  open_->other_bits += bits - (video_bits * kPacketOverhead);
  open_->is_constant &= marks.pace.has_value();
}

void BandwidthMeter::set_video(const std::optional<VideoFormat>& video) {
  if (std::exchange(video_, video) != video) moving_seconds_ = moving_bits_ = 0;
}

void BandwidthMeter::end_segment() {
  last_ = std::exchange(open_, std::nullopt).value_or(Tally{});
  peaks_.raise_to({last_.per_second(last_.bits), last_.per_second(last_.other_bits)});
  const double pixels = video_ ? last_.later_pictures * video_->width * video_->height : 0;
  if (last_.later_bits >= kMovingBitsInPixel * pixels) {
    moving_seconds_ += last_.seconds;
    moving_bits_ += last_.bits;
  }
  spell_seconds_ += last_.seconds;
  if (spell_seconds_ < kSpellSeconds) return;
  spell_seconds_ = 0;
  earlier_peaks_ = std::exchange(peaks_, {});
  // Halving keeps the mean, and lets it follow the feed.
  if (moving_seconds_ > 2 * kTrustedAfterSeconds) {
    moving_seconds_ /= 2;
    moving_bits_ /= 2;
  }
}

BandwidthMeter::Rates BandwidthMeter::rates() const {
  Peaks seen = peaks_;
  seen.raise_to(earlier_peaks_);
  if (open_) seen.raise_to({open_->per_second(open_->bits), open_->per_second(open_->other_bits)});
  const double latest = last_.per_second(last_.bits);
  if (last_.is_constant && last_.seconds > 0) return {seen.all_bps, latest};

  const VideoFormat video = video_.value_or(VideoFormat{});
  const bool is_trusted = moving_seconds_ >= kTrustedAfterSeconds;
  double peak = kHeadroom * seen.all_bps;
  if (video.promised_bps > 0) {
    // Within one segment the encoder may also use up the decoder's buffer.
    const double burst = video.promised_bps + last_.per_second(video.buffer_bits);
    const double most =
        is_trusted ? video.promised_bps : std::max(video.promised_bps, burst / kAllowedExcess);
    peak = std::max(seen.all_bps, (most * kPacketOverhead) + seen.other_bps);
  } else if (!is_trusted) {
    // Adding all that was seen keeps renditions of one level in their order.
    peak = std::max(peak, video.level_bps + seen.all_bps);
  }
  return {peak, is_trusted ? std::min(peak, moving_bits_ / moving_seconds_) : peak};
}

}  // namespace lockstep
