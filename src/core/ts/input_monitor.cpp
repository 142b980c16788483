#include "core/ts/input_monitor.h"

#include <fmt/format.h>

#include <algorithm>

#include "core/base/freeze_watch.h"
#include "core/ts/aligner.h"

namespace lockstep::ts {
namespace {

constexpr Duration kStoppedAfter = 1s;
/// After a freeze of this process, what came meanwhile has yet to be read.
constexpr Duration kTimeToRead = 200ms;
constexpr Duration kBesideStream = 250ms;
constexpr Duration kReportEvery = 1s;
constexpr Duration kJunkReportEvery = 30s;
constexpr Duration kOmissionReportEvery = 10min;
constexpr Duration kEatenPeriod = 5s;
/// More than a stream leaves over when it is joined in mid-packet or loses a datagram.
constexpr size_t kJunkToReport = 2048;
constexpr size_t kJunkToKeep = 64;

}  // namespace

void InputMonitor::note_packets(LocalTime now, size_t bytes) {
  status_.bytes += bytes;
  status_.receiving = true;
  last_packet_ = now;
  stops_at_ = now + kStoppedAfter;
  junk_start_.clear();
  junk_bytes_ = 0;
}

void InputMonitor::note_junk(LocalTime now, ByteView junk) {
  // Beside a stream that is flowing, it is other traffic.
  if (now < last_packet_ + kBesideStream) return;
  if (junk_bytes_ == 0) junk_since_ = now;
  junk_bytes_ += junk.size();
  const ByteView kept = junk.first(std::min(junk.size(), kJunkToKeep - junk_start_.size()));
  junk_start_.insert(junk_start_.end(), kept.begin(), kept.end());
}

void InputMonitor::note_format(LocalTime now, std::string format) {
  status_.format = std::move(format);
  if (status_.format == reported_format_ || now - format_reported_ < kReportEvery) return;
  reported_format_ = status_.format;
  format_reported_ = now;
  events_.report({Severity::kInfo, "input_format", "the input is MPEG-TS: " + status_.format});
}

void InputMonitor::note_legs(std::vector<LegStatus> legs) {
  const bool lacked_pictures = status_.lacks_pictures();
  status_.legs = std::move(legs);
  if (lacked_pictures || !status_.lacks_pictures()) return;
  events_.report({Severity::kWarning, "input_without_pictures",
                  "the input goes on, but its pictures have stopped; check the encoder's signal"});
}

void InputMonitor::note_omission(LocalTime now, std::string_view advice) {
  if (now < omission_reported_ + kOmissionReportEvery) return;
  omission_reported_ = now;
  events_.report({Severity::kWarning, "input_incomplete", std::string(advice)});
}

void InputMonitor::note_frame(LocalTime now, Duration eaten, std::string_view damage) {
  ++status_.frames;
  if (now - eaten_since_ >= kEatenPeriod) {
    eaten_ = {Duration{}, now - eaten_since_ < 2 * kEatenPeriod ? eaten_[0] : Duration{}};
    eaten_since_ = now;
  }
  eaten_[0] = std::max(eaten_[0], eaten);
  if (!damage.empty()) note_skipped(1, damage);
}

void InputMonitor::note_skipped(size_t frames, std::string_view damage) {
  if (frames == 0) return;
  status_.damaged_frames += frames;
  unreported_damage_ += frames;
  damage_ = damage;
}

void InputMonitor::advance(LocalTime now) {
  if (now < next_wake()) return;
  if (unreported_damage_ > 0 && now >= damage_reported_ + kReportEvery) {
    events_.report({Severity::kWarning,
                    "input_damaged",
                    fmt::format("edges will skip {} frame{}: {}", unreported_damage_,
                                unreported_damage_ == 1 ? "" : "s", damage_),
                    {{"frames", unreported_damage_}}});
    unreported_damage_ = 0;
    damage_reported_ = now;
  }
  if (now >= junk_report_due()) {
    status_.format = fmt::format("not MPEG-TS: it looks like {}", guess_format(junk_start_));
    events_.report({Severity::kError, "input_not_mpegts",
                    fmt::format("the input is {}; set the encoder to MPEG-TS (ffmpeg: -f mpegts)",
                                status_.format)});
    reported_format_.clear();
    junk_reported_ = now;
    junk_bytes_ = 0;
  }
  if (status_.receiving && now > stops_at_ + FreezeWatch::kLongestRest)
    stops_at_ = now + kTimeToRead;
  if (status_.receiving && now >= stops_at_) {
    status_.receiving = false;
    reported_format_.clear();
    events_.report({Severity::kWarning, "input_stopped", "the input has stopped"});
  }
}

LocalTime InputMonitor::junk_report_due() const {
  if (junk_bytes_ == 0 || (status_.receiving && junk_bytes_ < kJunkToReport)) return kNever;
  return std::max(junk_reported_ + kJunkReportEvery,
                  junk_since_ + (junk_bytes_ < kJunkToReport ? kReportEvery : 0s));
}

LocalTime InputMonitor::next_wake() const {
  return std::min({unreported_damage_ > 0 ? damage_reported_ + kReportEvery : kNever,
                   status_.receiving ? stops_at_ : kNever, junk_report_due()});
}

InputStatus InputMonitor::status(LocalTime now) const {
  InputStatus status = status_;
  status.receiving = now < stops_at_;
  status.budget_eaten = std::max(eaten_[0], eaten_[1]);
  return status;
}

}  // namespace lockstep::ts
