#pragma once

#include <string>

#include "core/ts/capture_clock.h"
#include "core/ts/continuity.h"
#include "core/ts/picture_check.h"
#include "core/ts/stream_clock.h"
#include "core/ts/tables.h"

namespace lockstep::ts {

/// Reads packets in order and says where frames start. That depends on the stream's content alone,
/// so two sources make the same cuts whenever each joined.
class Cutter {
 public:
  struct Verdict {
    bool starts_frame = false;
    /// A packet of the video that frames are cut by, seen for the first time.
    bool video = false;
    /// The time stamps or tables start afresh here.
    bool seam = false;
  };

  /// `may_hide_loss`: the transport would not tell of one, so it has to be inferred.
  explicit Cutter(bool may_hide_loss) : may_hide_loss_(may_hide_loss) {}

  Verdict add(LocalTime arrived, const Packet& packet);
  /// Of the last packet, which arrived together with `packets_after` more.
  [[nodiscard]] CaptureClock::Stamps stamps(size_t packets_after) const;
  /// The transport knows that packets are missing here.
  void note_loss();
  /// Ends a frame before the last packet, or after it. Returns whether it lost packets.
  bool end_frame();

  /// Nothing while there is no video to cut by.
  [[nodiscard]] std::optional<VideoCodec> codec() const;
  [[nodiscard]] bool lacks_video() const;
  [[nodiscard]] bool in_mid_picture() const { return pictures_.unfinished(); }
  /// When to cut by arrival time, because the content has offered no cut.
  [[nodiscard]] Duration longest_frame() const;
  [[nodiscard]] std::string describe() const;

 private:
  /// Returns whether the streams differ from those known before.
  bool follow_tables();
  void choose_video(Pid pid);
  void guess_video(LocalTime arrived, const Packet& packet);
  PictureCheck::Findings read_video(LocalTime arrived, const Packet& packet, Verdict& verdict);
  void read_pcr(LocalTime arrived, const Packet& packet, Verdict& verdict);
  void count_packets_by_pcr(const Packet& packet);
  void start_afresh();

  bool may_hide_loss_;
  Tables tables_;
  Continuity continuity_;
  PictureCheck pictures_;
  /// Something other than the counters shows that the open frame lost packets.
  bool lost_ = false;
  bool has_null_packets_ = false;
  /// The counters' jumps up to the last PCR, unless a frame since is known to have lost packets.
  std::optional<std::uint64_t> jumps_at_pcr_;
  std::uint16_t program_number_ = 0;
  std::vector<Stream> streams_;
  bool video_listed_ = false;
  Pid video_pid_ = kNullPid;
  VideoCodec codec_ = VideoCodec::kOther;
  LocalTime video_arrived_ = kLongAgo;
  /// The last PCR before the last video packet.
  std::optional<Ticks> video_pcr_;
  Pid pcr_pid_ = kNullPid;
  LocalTime pcr_arrived_ = kLongAgo;

  std::uint64_t position_ = 0;
  StampSeries dts_series_;
  PcrClock pcr_clock_;
  /// DTS less PCR, at the last picture that came with both.
  Ticks lead_ = 0;
  int equal_leads_ = 0;
  /// Of the last packet.
  std::optional<Ticks> dts_;
};

}  // namespace lockstep::ts
