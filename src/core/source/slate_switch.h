#pragma once

// Stands between a source's framer and its intake, and cuts from the input to the feed's slate and
// back. Legs, loans and the framer go on with the input as if there were no slate, so the source
// always knows what it has to come back to, and the input's pictures keep their times.
//
// Each cut opens with tables and a keyframe, and nothing is counted across it. Only a leader raises
// the slate (source_slate.cpp, journal/slate-at-the-leader.md).

#include "core/input/slate.h"
#include "core/source/intake.h"
#include "core/ts/last_tables.h"

namespace lockstep {

class SlateSwitch final : public FrameSink {
 public:
  SlateSwitch(Intake& intake, EventSink& events) : intake_(intake), events_(events) {}

  // The input's frames.
  void begin_frame(LocalTime now, LocalTime capture, bool follows_loss) override;
  void note_skipped(size_t frames) override;
  void note_later_line() override {
    if (!is_up_) intake_.note_later_line();
  }
  void note_slate(bool is_slate) override;
  void add_bytes(LocalTime now, ByteView bytes, bool keyframe) override;
  void end_frame(LocalTime now, const FrameTraits& traits) override;

  /// Null if there is none. A slate that is up goes on with the new clip.
  void set_clip(std::shared_ptr<const io::SlateClip> clip);
  [[nodiscard]] bool has_clip() const { return clip_ != nullptr; }

  /// Empties the intake, and gives it the clip with capture times from `start` on. The slate comes
  /// down by itself at a keyframe of the input that was captured after `stays_until`.
  void raise(LocalTime now, LocalTime start, LocalTime stays_until);
  /// While it is held, it does not.
  void hold(bool is_held) { is_held_ = is_held; }
  /// For a source that no longer leads. Empties the intake, which gets the input's next frame.
  void drop();
  [[nodiscard]] bool is_up() const { return is_up_; }
  /// Whether that frame, which the intake holds, is the slate's. It may wait there for seconds.
  [[nodiscard]] bool has_made(Intake::Serial serial) const {
    return is_up_ || serial < end_serial_;
  }

  /// Plays what is due. The slate keeps behind an input that it may give way to, by up to
  /// `most_lag`, so that a keyframe does not find its time taken. Nothing announces the first
  /// picture after a break, which may be held up for `longest_wait`.
  void advance(LocalTime now, Duration most_lag, Duration longest_wait);
  [[nodiscard]] LocalTime next_wake() const;

  /// When the input last began a picture, or a piece of a stream without video.
  [[nodiscard]] LocalTime picture_at() const { return picture_at_; }
  /// Whether it has in so long, or in its own usual time.
  [[nodiscard]] bool has_pictures(LocalTime now, Duration within) const;
  /// Turns the framer's status into that of what the intake gets.
  [[nodiscard]] InputStatus describe(InputStatus input) const;

 private:
  /// A frame of the input that may turn out to be a keyframe.
  struct Candidate {
    LocalTime capture;
    Bytes bytes;
  };

  void note_picture(LocalTime now);
  void play_next(LocalTime now);
  void pass_whole(LocalTime now, LocalTime capture, ByteView bytes, const FrameTraits& traits);
  void come_down_at(LocalTime now, const Candidate& picture, bool keyframe);
  void lower();

  Intake& intake_;
  EventSink& events_;
  std::shared_ptr<const io::SlateClip> clip_;
  bool is_up_ = false;
  bool is_held_ = false;
  /// Where it last came down.
  Intake::Serial end_serial_ = 0;
  /// Nothing while the slate is down, or if its clip has been taken away.
  std::optional<io::SlatePlayer> player_;
  /// The capture time of its last frame, and when that was played.
  LocalTime played_until_ = kLongAgo;
  LocalTime played_at_ = kLongAgo;
  LocalTime stays_until_ = kLongAgo;
  Duration lag_{};

  ts::LastTables tables_;
  std::optional<Candidate> candidate_;
  // Of the input's open frame.
  bool is_passing_ = false;
  bool follows_slate_ = false;
  /// As the framer has told, which it does before each picture.
  std::optional<size_t> skipped_;
  bool is_input_a_loop_ = false;
  LocalTime picture_at_ = kLongAgo;
  /// How long after its capture time that picture came.
  Duration lateness_{};
  /// The last two steps between pictures.
  std::array<Duration, 2> steps_{};
  Duration span_{};
  /// Pauses aside.
  Duration without_keyframe_{};
  /// How many the intake has had.
  std::uint64_t frames_ = 0;
};

}  // namespace lockstep
