#pragma once

// Reads packets in order and says where frames start. That depends on the stream's content alone,
// so two sources make the same cuts whenever each joined. A frame starts with each PES packet of
// the main program's video. While no video is on air, frames are cut by the PCR, so that sound
// still flows.

#include <bitset>
#include <string>

#include "core/ts/capture_clock.h"
#include "core/ts/input_sink.h"
#include "core/ts/picture_check.h"
#include "core/ts/stream_clock.h"
#include "core/ts/tables.h"

namespace lockstep::ts {

class Cutter {
 public:
  struct Verdict {
    bool starts_frame = false;
    /// A packet of the video that frames are cut by, seen for the first time.
    bool video = false;
    /// A frame is missing before it, or the head of the one that it belongs to.
    bool after_lost_start = false;
    /// At a constant rate, its PCR shows that packets are missing since the last.
    bool follows_shortfall = false;
    /// Or that none is.
    bool follows_all = false;
    /// The time stamps or tables start afresh here.
    bool seam = false;
  };

  /// `may_hide_loss`: the transport would not tell of one, so weaker signs count too.
  explicit Cutter(bool may_hide_loss) : pictures_(may_hide_loss) {}
  /// For a new sender, whose stream is cut as the last one's was until its own tables come.
  Cutter(const InputSender& sender, const Cutter& last)
      : pictures_(sender.may_hide_loss),
        former_video_(last.video_pid_),
        lacked_video_(last.lacks_video()),
        had_other_programs_(last.has_other_programs() && !sender.is_slate) {
    codec_ = sender.codec;
    if (former_video_ != kNullPid) tables_.assume_on_air(former_video_);
  }

  Verdict add(LocalTime arrived, const Packet& packet);
  /// The stamps of the next picture are a new run's, unless they follow as usual.
  void announce_jump() { jump_announced_ = true; }
  /// Of the last packet, which arrived together with `packets_after` more.
  [[nodiscard]] CaptureClock::Stamps stamps(LocalTime arrived, size_t packets_after) const;
  /// Of the video that frames are cut by.
  PictureCheck& pictures() { return pictures_; }

  /// Nothing while there is no video to cut by.
  [[nodiscard]] std::optional<VideoCodec> codec() const;
  [[nodiscard]] Pid video_pid() const { return video_pid_; }
  [[nodiscard]] bool has_tables() const { return !streams_.empty(); }
  /// Whether the stream carries another program than the one that frames are cut by, and whether
  /// the PID is of such a program.
  [[nodiscard]] bool has_other_programs() const { return other_pids_.any(); }
  /// Until a new sender's tables come, the last one's have to say.
  [[nodiscard]] bool may_have_other_programs() const {
    return has_tables() ? has_other_programs() : had_other_programs_;
  }
  [[nodiscard]] bool is_of_other_program(Pid pid) const { return other_pids_[pid]; }
  /// Whether it has seen two videos, and nothing has said which to cut by.
  [[nodiscard]] bool is_guessing_program() const { return has_two_videos_ && !has_tables(); }
  [[nodiscard]] bool lacks_video() const {
    return video_pid_ == kNullPid && (has_tables() || (lacked_video_ && has_lumps_));
  }
  /// How long the rest of a picture is waited for. A pipe's writer pauses anywhere, and a sender of
  /// full datagrams holds the last packets until the next picture.
  [[nodiscard]] Duration longest_picture() const;
  /// When to cut by arrival time, because the content has offered no cut.
  [[nodiscard]] Duration longest_frame(LocalTime now) const;
  [[nodiscard]] std::string describe() const;

 private:
  /// Returns whether it is no longer the stream that frames were cut by.
  bool follow_tables();
  /// `has_ended`: the video before it goes no further.
  void choose_video(Pid pid, bool has_ended);
  void guess_video(LocalTime arrived, const Packet& packet);
  void read_picture_start(LocalTime arrived, const Packet& packet, Verdict& verdict);
  [[nodiscard]] bool may_bear_pcr(Pid pid, LocalTime arrived) const;
  void read_lead(const Packet& packet, Ticks pcr);
  void read_pcr(LocalTime arrived, const Packet& packet, Verdict& verdict);
  void start_afresh(Verdict& verdict);

  Tables tables_;
  PictureCheck pictures_;
  Pid former_video_ = kNullPid;
  bool lacked_video_ = false;
  bool had_other_programs_ = false;
  bool has_two_videos_ = false;
  /// A PES packet has begun with a PCR.
  bool has_lumps_ = false;
  bool has_null_packets_ = false;
  std::uint16_t program_number_ = 0;
  /// Since that program was chosen.
  std::uint64_t program_pictures_ = 0;
  std::vector<Stream> streams_;
  std::bitset<kNullPid + 1> other_pids_;
  std::optional<Stream> listed_video_;
  Pid video_pid_ = kNullPid;
  VideoCodec codec_ = VideoCodec::kOther;
  LocalTime video_arrived_ = kLongAgo;
  /// The last PCR before the last video packet.
  std::optional<Ticks> video_pcr_;
  Pid listed_pcr_pid_ = kNullPid;
  Pid pcr_pid_ = kNullPid;
  LocalTime pcr_arrived_ = kLongAgo;
  /// The muxer has announced a new time base since the last picture. Some do so without cause.
  bool jump_announced_ = false;
  /// A loss has shown since the last PCR, so packets that the next finds missing are no news.
  bool loss_since_pcr_ = false;

  std::uint64_t position_ = 0;
  StampSeries dts_series_;
  PcrClock pcr_clock_;
  /// How many pictures have begun since the last PCR, and between the last two. Nothing unless
  /// those came with a picture's start.
  std::optional<std::int64_t> pictures_since_pcr_;
  std::optional<std::int64_t> pictures_per_pcr_;
  /// DTS less PCR, at the last picture that came with both.
  Ticks lead_ = 0;
  int equal_leads_ = 0;
  /// Of the last packet.
  std::optional<Ticks> dts_;
};

}  // namespace lockstep::ts
