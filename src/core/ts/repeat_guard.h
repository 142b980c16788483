#pragma once

// The last check before pictures are cut into frames and signed: none passes twice.
//
// A slower leg, a sender's backlog or a second sender of one stream all take the input back to
// pictures that it has brought. Those are dropped until the first new one. An encoder that
// restarts, or a clip that loops, goes back too, but to its beginning, and that passes. A slow
// copy may be just after the beginning, so only a clip that has looped before may lose that.

#include <bitset>
#include <deque>

#include "core/ts/packet.h"

namespace lockstep::ts {

/// Names the picture that starts in the packet, by as much of it as any muxer has room for there. A
/// sender may write the counter anew, and add a PCR or leave it out.
size_t picture_hash(const Packet& start);

class RepeatGuard {
 public:
  /// Longer than the buffers of SRT and RIST that live feeds use.
  static constexpr Duration kMemory = 10s;
  static constexpr size_t kMostRemembered = 2048;

  /// Takes every packet. `pid` is the one that frames are cut by, or kNullPid if that is not known.
  [[nodiscard]] bool admits(LocalTime arrived, const Packet& packet, Pid pid);
  /// The transport tells of a loss or a new sender.
  void note_break() { has_break_ = true; }
  /// The stream is back on air after another, and is known not to be behind. If its next picture
  /// has passed, it has looped unseen.
  void note_return() {
    has_returned_ = true;
    is_dropping_ = is_in_former_run_ = false;
  }
  [[nodiscard]] bool is_dropping() const { return is_dropping_; }

 private:
  struct Picture {
    LocalTime arrived;
    Ticks stamp;
    size_t hash;
    /// It has no DTS of its own, so its stamp need not be in the order of decoding.
    bool may_be_pts;
    /// The stamps jumped to it, as they do to the beginning of each clip in a loop.
    bool opens_run = false;
  };

  enum class Verdict : std::uint8_t { kNext, kLeaps, kBehind, kInFormerRun, kLoops, kStartsAfresh };

  void start_afresh(Ticks stamp);
  [[nodiscard]] bool opens_round(const Picture& picture) const;
  [[nodiscard]] Verdict judge(const Picture& picture) const;
  /// Whether a picture with that stamp is missing among the recent ones.
  [[nodiscard]] bool lacks(Ticks stamp) const;

  Pid pid_ = kNullPid;
  /// All that have had pictures, in any program.
  std::bitset<kNullPid + 1> pids_;
  /// Those that have passed lately, since the stream last started afresh.
  std::deque<Picture> recent_;
  /// Those from before that, but for any that opened a run.
  std::deque<Picture> former_;
  Ticks first_stamp_ = 0;
  /// Since the last of them began.
  bool has_break_ = false;
  bool has_returned_ = false;
  bool is_dropping_ = false;
  /// The last picture was dropped as an earlier run's.
  bool is_in_former_run_ = false;
  /// This run has come back to its first picture.
  bool loops_ = false;
};

}  // namespace lockstep::ts
