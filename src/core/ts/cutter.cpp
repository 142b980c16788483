#include "core/ts/cutter.h"

#include <fmt/format.h>

#include <algorithm>
#include <utility>

#include "core/ts/keyframe_finder.h"

namespace lockstep::ts {
namespace {

constexpr Duration kTimedCut = 20ms;
constexpr Duration kLongestFrame = 1s;
constexpr Duration kLongestSlide = 3s;
constexpr Duration kLongestFrameWithoutVideo = 400ms;
/// Without video for this long, by the PCR, frames are cut by time.
constexpr Duration kVideoSilence = 300ms;
/// The standard's limit between two PCRs.
constexpr Duration kLongestPcrStep = 100ms;
/// A PID that is silent for this long, while others flow, gives up its role.
constexpr Duration kPidSilence = 1s;
/// A PCR that is the DTS less a constant this often in a row says nothing of the rate, even if
/// frames of equal size make it look constant.
constexpr int kLeadsToLock = 4;
constexpr std::uint64_t kPicturesToSettle = 8;
/// In one datagram.
constexpr size_t kMostPacketsAfter = 7;
/// Fewer than 16 missing packets would show in a counter, unless they were null packets.
constexpr double kLeastHiddenLoss = 15.5;

}  // namespace

Cutter::Verdict Cutter::add(LocalTime arrived, const Packet& packet) {
  ++position_;
  dts_.reset();
  pictures_.note_arrival(arrived);
  Verdict verdict;
  if (packet.has_error()) {
    // Its PID may be wrong too, so the video's counter has to say whether it was video.
    pictures_.note_hole(kPacketBytes);
    return verdict;
  }
  has_null_packets_ |= packet.pid() == kNullPid;
  if (packet.pid() == kNullPid) return verdict;

  if (tables_.add(packet) && follow_tables()) start_afresh(verdict);
  guess_video(arrived, packet);
  const bool is_video = packet.pid() == video_pid_;
  jump_announced_ |= packet.discontinuity() && (is_video || packet.pid() == pcr_pid_);
  read_pcr(arrived, packet, verdict);
  if (!is_video) {
    pictures_.add_other(packet, std::ranges::count(streams_, packet.pid(), &Stream::pid) > 0);
    return verdict;
  }

  if (packet.starts_unit()) read_picture_start(arrived, packet, verdict);
  const PictureCheck::Place place = pictures_.add(packet, may_start_keyframe(codec_, packet));
  if (place != PictureCheck::Place::kNowhere) {
    verdict.after_lost_start = place == PictureCheck::Place::kAfterLostStart;
    verdict.video = true;
    verdict.starts_frame = packet.starts_unit();
    video_arrived_ = arrived;
    video_pcr_ = pcr_clock_.last();
  }
  loss_since_pcr_ |= pictures_.has_harm() || verdict.after_lost_start;
  return verdict;
}

bool Cutter::follow_tables() {
  const Program* program = tables_.main_program();
  other_pids_.reset();
  for (const Program& other : tables_.programs()) {
    for (const Stream& stream : other.streams) other_pids_[stream.pid] = true;
  }
  if (program != nullptr) {
    for (const Stream& stream : program->streams) other_pids_[stream.pid] = false;
  }
  if (program == nullptr || (program->streams == streams_ && program->pcr_pid == pcr_pid_)) {
    return false;
  }
  const bool moved = program->number != program_number_ &&
                     std::ranges::count(tables_.programs(), program_number_, &Program::number) > 0;
  const std::optional<Stream> video = program->video();
  // Subtitles, cues or a second sound may come and go without a break in the pictures.
  const bool differs = video ? video != listed_video_ : streams_ != program->streams;
  // At the start, a better program that shows a moment later is no change in the stream.
  const bool changed =
      !streams_.empty() && differs && !(moved && program_pictures_ < kPicturesToSettle);
  if (std::exchange(program_number_, program->number) != program->number) program_pictures_ = 0;
  streams_ = program->streams;
  if (program->pcr_pid != pcr_pid_) pcr_clock_ = {};
  pcr_pid_ = listed_pcr_pid_ = program->pcr_pid;
  pcr_arrived_ = kNever;

  listed_video_ = video;
  if (video || changed) {
    choose_video(video ? video->pid : kNullPid, changed && !moved);
    codec_ = video ? video->video_codec().value_or(VideoCodec::kOther) : VideoCodec::kOther;
  }
  return changed;
}

void Cutter::choose_video(Pid pid, bool has_ended) {
  if (std::exchange(video_pid_, pid) == pid) return;
  dts_series_ = {};
  video_arrived_ = kLongAgo;
  pictures_.change_video(pid, has_ended);
}

// Until the PMT comes, and for codecs that it does not name, the PES header shows what is video.
void Cutter::guess_video(LocalTime arrived, const Packet& packet) {
  if (listed_video_ || packet.pid() == video_pid_) return;
  // Another program's picture may well begin first.
  if (had_other_programs_ && !has_tables() && packet.pid() != former_video_) return;
  const std::optional<PesStart> start = pes_start(packet);
  if (video_pid_ != kNullPid && arrived - video_arrived_ < kPidSilence) {
    has_two_videos_ |= start && start->is_video();
    return;
  }
  const bool is_former = packet.pid() == former_video_ && packet.scrambled() && !has_tables();
  if (start ? start->is_video() : is_former && packet.starts_unit())
    choose_video(packet.pid(), true);
}

void Cutter::read_picture_start(LocalTime arrived, const Packet& packet, Verdict& verdict) {
  if (const std::optional<PesStart> start = pes_start(packet)) dts_ = start->dts;
  ++program_pictures_;
  if (pictures_since_pcr_) ++*pictures_since_pcr_;
  if (!dts_) return;
  const bool jumped = std::exchange(jump_announced_, false) && !pictures_.follows_as_usual(packet);
  if (jumped || !dts_series_.add(arrived, *dts_)) {
    start_afresh(verdict);
    dts_series_.add(arrived, *dts_);
  }
}

// After an outage another program's PCR may be the first to come, so the listed PID takes the role
// back.
bool Cutter::may_bear_pcr(Pid pid, LocalTime arrived) const {
  return pcr_pid_ == kNullPid || arrived - pcr_arrived_ >= kPidSilence || pid == listed_pcr_pid_;
}

void Cutter::read_lead(const Packet& packet, Ticks pcr) {
  has_lumps_ |= packet.starts_unit();
  pictures_per_pcr_ = std::exchange(pictures_since_pcr_, std::nullopt);
  if (packet.pid() == video_pid_ && packet.starts_unit()) pictures_since_pcr_ = 0;
  if (const std::optional<Ticks> dts = pes_start(packet).value_or(PesStart{}).dts) {
    const Ticks lead = ticks_between(pcr, *dts);
    const bool equal = std::abs(lead - std::exchange(lead_, lead)) <= kTicksPerSecond / 90'000;
    equal_leads_ = equal ? std::min(equal_leads_ + 1, kLeadsToLock) : 0;
  }
}

void Cutter::read_pcr(LocalTime arrived, const Packet& packet, Verdict& verdict) {
  const std::optional<Ticks> pcr = packet.pcr();
  if (!pcr) return;
  if (packet.pid() != pcr_pid_) {
    pcr_arrived_ = std::min(pcr_arrived_, arrived);
    if (!may_bear_pcr(packet.pid(), arrived)) return;
    pcr_pid_ = packet.pid();
    pcr_clock_ = {};
  }
  pcr_arrived_ = arrived;
  read_lead(packet, *pcr);

  const std::optional<Ticks> previous = pcr_clock_.last();
  const Duration step = to_duration(ticks_between(previous.value_or(*pcr), *pcr));
  const bool jumped = jump_announced_ && (step < 0s || step > kLongestPcrStep);
  if (jumped || !pcr_clock_.add(arrived, position_, *pcr)) {
    start_afresh(verdict);
    pcr_clock_.add(arrived, position_, *pcr);
  }
  // Without null packets, a constant rate is only a variable one that is at its peak.
  const bool counts_packets =
      pictures_.may_hide_loss() && has_null_packets_ && equal_leads_ < kLeadsToLock;
  if (!std::exchange(loss_since_pcr_, false) && counts_packets && !jump_announced_ &&
      pcr_clock_.shortfall() > kLeastHiddenLoss) {
    pictures_.note_loss();
  }
  verdict.follows_shortfall = counts_packets && !jump_announced_ && pcr_clock_.shortfall() > 0.5;
  verdict.follows_all = counts_packets && pcr_clock_.was_foreseen();
  if (video_pid_ == kNullPid) jump_announced_ = false;

  // What the PCR leaps over at a loss is no silence of the video, and so no reason to cut.
  if (video_pcr_ && previous && step > kLongestPcrStep && pictures_.has_any_loss() &&
      to_duration(ticks_between(*video_pcr_, *previous)) <= kVideoSilence)
    video_pcr_.reset();
  if (!video_pcr_) video_pcr_ = pcr;
  const bool video_silent =
      video_pid_ == kNullPid ||
      std::chrono::abs(to_duration(ticks_between(*video_pcr_, *pcr))) > kVideoSilence;
  const bool in_picture = packet.pid() == video_pid_ && packet.has_payload();
  if (video_silent && !in_picture && previous) {
    verdict.starts_frame = to_duration(*previous) / kTimedCut != to_duration(*pcr) / kTimedCut;
  } else if (lacks_video() && packet.starts_unit() && (packet.counter() <= 1 || lacked_video_)) {
    // The tables that open a stream are a frame of their own, as they are before a picture.
    verdict.starts_frame = true;
  }
}

CaptureClock::Stamps Cutter::stamps(LocalTime arrived, size_t packets_after) const {
  CaptureClock::Stamps stamps{
      .dts = dts_,
      .pcr = pcr_clock_.at(position_),
      .constant_rate = pcr_clock_.constant_rate() && equal_leads_ < kLeadsToLock};
  // A PCR that is made from the DTS says nothing of the packets between two.
  if (dts_ && equal_leads_ == kLeadsToLock && pcr_pid_ == video_pid_) stamps.pcr = *dts_ - lead_;
  // At a variable rate, a count of pictures says better than one of packets where the clock is.
  if (!dts_ && !stamps.constant_rate && stamps.pcr && pictures_since_pcr_ > 1 &&
      pictures_since_pcr_ <= pictures_per_pcr_) {
    stamps.pcr =
        pcr_clock_.last().value() +
        (pcr_clock_.step() * (pictures_since_pcr_.value() - 1) / pictures_per_pcr_.value());
  }
  // Packets cannot count the time across a loss, which a pause may hide.
  if (loss_since_pcr_ && arrived > pcr_arrived_) stamps.pcr.reset();
  if (arrived - kLongestPcrStep > pcr_arrived_) stamps.pcr.reset();
  // Nor does a step that holds one give their rate.
  if (to_duration(pcr_clock_.step()) > kLongestPcrStep &&
      pcr_clock_.at(position_) != pcr_clock_.last())
    stamps.pcr.reset();
  const std::optional<Ticks> end =
      pcr_clock_.at(position_ + std::min(packets_after, kMostPacketsAfter));
  if (stamps.constant_rate && stamps.pcr && end) stamps.rest_of_datagram = *end - *stamps.pcr;
  return stamps;
}

void Cutter::start_afresh(Verdict& verdict) {
  verdict.seam = true;
  jump_announced_ = false;
  pictures_.note_seam();
  dts_series_ = {};
  pcr_clock_ = {};
  video_pcr_.reset();
}

std::optional<VideoCodec> Cutter::codec() const {
  return video_pid_ == kNullPid ? std::nullopt : std::optional(codec_);
}

Duration Cutter::longest_picture() const {
  const Duration step = to_duration(dts_series_.step());
  const bool may_be_cut = pictures_.may_hide_loss() && step != 0s;
  return std::clamp<Duration>(step * 5 / 4, may_be_cut ? PictureCheck::kLongSilence : kLongestFrame,
                              kLongestSlide);
}

Duration Cutter::longest_frame(LocalTime now) const {
  const bool has_video = now - video_arrived_ < kLongestFrameWithoutVideo;
  if (has_video || pictures_.unfinished()) return std::max(kLongestFrame, longest_picture());
  return video_pid_ != kNullPid || pcr_pid_ != kNullPid ? kLongestFrameWithoutVideo : kTimedCut;
}

std::string Cutter::describe() const {
  if (video_pid_ == kNullPid) return fmt::format("no video: cut every {} ms", kTimedCut / 1ms);
  if (video_arrived_ == kLongAgo) {
    return fmt::format("no video on PID {}: cut every {} ms", video_pid_, kTimedCut / 1ms);
  }
  return fmt::format("{} on PID {}", name_of(codec_), video_pid_);
}

}  // namespace lockstep::ts
