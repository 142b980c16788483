#include "core/ts/cutter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

namespace lockstep::ts {
namespace {

constexpr Duration kTimedCut = 20ms;
/// Without video for this long, by the PCR, frames are cut by time.
constexpr Duration kVideoSilence = 300ms;
/// A PID that is silent for this long, while others flow, gives up its role.
constexpr Duration kPidSilence = 1s;
/// A PCR that is the DTS less a constant this often in a row says nothing of the rate, even if
/// frames of equal size make it look constant.
constexpr int kLeadsToLock = 4;
/// In one datagram.
constexpr size_t kMostPacketsAfter = 7;
/// Fewer than 16 missing packets would show in a counter, unless they were null packets.
constexpr double kLeastHiddenLoss = 15.5;

}  // namespace

Cutter::Verdict Cutter::add(LocalTime arrived, const Packet& packet) {
  ++position_;
  dts_.reset();
  pictures_.note_arrival(arrived);
  has_null_packets_ |= packet.pid() == kNullPid;
  Verdict verdict;
  if (packet.has_error() || packet.pid() == kNullPid) return verdict;

  const Continuity::Step step = continuity_.add(packet);
  // A table whose counter never moves looks like a duplicate, but may be the first of a new run.
  if (tables_.add(packet) && follow_tables()) {
    start_afresh();
    verdict.seam = true;
  }
  if (step == Continuity::Step::kDuplicate) return verdict;

  guess_video(arrived, packet);
  read_pcr(arrived, packet, verdict);
  PictureCheck::Findings findings;
  if (packet.pid() == video_pid_ && packet.has_payload()) {
    if (step != Continuity::Step::kNext) pictures_.set_aside();
    findings = read_video(arrived, packet, verdict);
  }
  lost_ |= findings.is_short || (may_hide_loss_ && findings.suggests_loss);

  // Between two pictures the DTS tells a lost picture from a muxer that counts badly.
  // After a jump inside the last picture, this one is a datagram that was overtaken.
  const bool explained = step == Continuity::Step::kJumpBetweenUnits && dts_ && !findings.skips &&
                         !findings.is_odd && !continuity_.is_suspect(video_pid_);
  if (explained) continuity_.restart_from(video_pid_);
  if (step != Continuity::Step::kNext && !explained && !verdict.seam) {
    continuity_.suspect(packet.pid());
  }
  return verdict;
}

bool Cutter::follow_tables() {
  const Program* program = tables_.main_program();
  if (program == nullptr || (program->streams == streams_ && program->pcr_pid == pcr_pid_)) {
    return false;
  }
  // A better program's PMT that comes in later is no change in the stream.
  const auto& programs = tables_.programs();
  const bool promoted = program->number != program_number_ &&
                        std::ranges::count(programs, program_number_, &Program::number) > 0;
  const bool changed = !streams_.empty() && streams_ != program->streams && !promoted;
  program_number_ = program->number;
  streams_ = program->streams;
  if (program->pcr_pid != pcr_pid_) pcr_clock_ = {};
  pcr_pid_ = program->pcr_pid;
  pcr_arrived_ = kNever;

  const std::optional<Stream> video = program->video();
  video_listed_ = video.has_value();
  if (video || changed) {
    choose_video(video ? video->pid : kNullPid);
    codec_ = video ? video->video_codec().value_or(VideoCodec::kOther) : VideoCodec::kOther;
  }
  return changed;
}

void Cutter::choose_video(Pid pid) {
  if (std::exchange(video_pid_, pid) == pid) return;
  dts_series_ = {};
  pictures_ = {};
}

// Until the PMT comes, and for codecs that it does not name, the PES header shows what is video.
void Cutter::guess_video(LocalTime arrived, const Packet& packet) {
  if (video_listed_ || packet.pid() == video_pid_) return;
  if (video_pid_ != kNullPid && arrived - video_arrived_ < kPidSilence) return;
  if (const std::optional<PesStart> start = pes_start(packet); start && start->is_video()) {
    choose_video(packet.pid());
  }
}

PictureCheck::Findings Cutter::read_video(LocalTime arrived, const Packet& packet,
                                          Verdict& verdict) {
  verdict.video = true;
  video_arrived_ = arrived;
  video_pcr_ = pcr_clock_.last();
  if (!packet.starts_unit()) return pictures_.add(packet);

  verdict.starts_frame = true;
  if (const std::optional<PesStart> start = pes_start(packet)) dts_ = start->dts;
  if (const std::optional<Ticks> pcr = packet.pcr(); pcr && dts_) {
    const Ticks lead = ticks_between(*pcr, *dts_);
    const bool equal = std::abs(lead - std::exchange(lead_, lead)) <= kTicksPerSecond / 90'000;
    equal_leads_ = equal ? std::min(equal_leads_ + 1, kLeadsToLock) : 0;
  }
  if (dts_ && !dts_series_.add(arrived, *dts_)) {
    start_afresh();
    dts_series_.add(arrived, *dts_);
    verdict.seam = true;
  }
  return pictures_.add(packet);
}

void Cutter::read_pcr(LocalTime arrived, const Packet& packet, Verdict& verdict) {
  const std::optional<Ticks> pcr = packet.pcr();
  if (!pcr) return;
  if (packet.pid() != pcr_pid_) {
    pcr_arrived_ = std::min(pcr_arrived_, arrived);
    if (pcr_pid_ != kNullPid && arrived - pcr_arrived_ < kPidSilence) return;
    pcr_pid_ = packet.pid();
    pcr_clock_ = {};
  }
  pcr_arrived_ = arrived;

  const std::optional<Ticks> previous = pcr_clock_.last();
  if (!pcr_clock_.add(arrived, position_, *pcr)) {
    start_afresh();
    pcr_clock_.add(arrived, position_, *pcr);
    verdict.seam = true;
  }
  count_packets_by_pcr(packet);
  if (!video_pcr_) video_pcr_ = pcr;
  const bool video_silent =
      video_pid_ == kNullPid ||
      std::chrono::abs(to_duration(ticks_between(*video_pcr_, *pcr))) > kVideoSilence;
  const bool in_picture = packet.pid() == video_pid_ && packet.has_payload();
  if (video_silent && !in_picture && previous) {
    verdict.starts_frame = to_duration(*previous) / kTimedCut != to_duration(*pcr) / kTimedCut;
  }
}

void Cutter::count_packets_by_pcr(const Packet& packet) {
  // A jump is a loss that has been blamed already, or a splice.
  const bool is_quiet = std::exchange(jumps_at_pcr_, continuity_.jumps()) == continuity_.jumps();
  // Without null packets, a constant rate is only a variable one that is at its peak.
  lost_ |= may_hide_loss_ && is_quiet && has_null_packets_ && equal_leads_ < kLeadsToLock &&
           !packet.discontinuity() && pcr_clock_.shortfall() > kLeastHiddenLoss;
}

CaptureClock::Stamps Cutter::stamps(size_t packets_after) const {
  CaptureClock::Stamps stamps{
      .dts = dts_,
      .pcr = pcr_clock_.at(position_),
      .constant_rate = pcr_clock_.constant_rate() && equal_leads_ < kLeadsToLock};
  const std::optional<Ticks> end =
      pcr_clock_.at(position_ + std::min(packets_after, kMostPacketsAfter));
  if (stamps.constant_rate && stamps.pcr && end) stamps.rest_of_datagram = *end - *stamps.pcr;
  return stamps;
}

void Cutter::note_loss() {
  lost_ = true;
  pictures_.set_aside();
}

bool Cutter::end_frame() {
  const bool lost = continuity_.end_frame(std::exchange(lost_, false));
  if (lost) {
    jumps_at_pcr_.reset();
    pictures_.forget_skips();
  }
  continuity_.carry_over(video_pid_);
  return lost;
}

void Cutter::start_afresh() {
  continuity_.restart();
  pictures_.restart();
  dts_series_ = {};
  pcr_clock_ = {};
  video_pcr_.reset();
}

std::optional<VideoCodec> Cutter::codec() const {
  return video_pid_ == kNullPid ? std::nullopt : std::optional(codec_);
}

bool Cutter::lacks_video() const { return video_pid_ == kNullPid && !streams_.empty(); }

Duration Cutter::longest_frame() const {
  if (video_pid_ != kNullPid) return 1s;
  return pcr_pid_ != kNullPid ? 400ms : kTimedCut;
}

std::string Cutter::describe() const {
  if (video_pid_ == kNullPid) return fmt::format("no video: cut every {} ms", kTimedCut / 1ms);
  return fmt::format("{} on PID {}", name_of(codec_), video_pid_);
}

}  // namespace lockstep::ts
