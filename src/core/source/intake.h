#pragma once

// The recent frames of a source's own input, kept whether or not it leads.
//
// Each of the encoder's pictures takes one place here, even if it came in two pieces or never came:
// across a loss, the time stamps say how many there were. Frame numbers follow these places. So two
// sources with one encoder number its pictures alike whatever each of them lost, a gap in the
// numbers is as long as the gap in the pictures, and an edge can tell which HLS part lacks one.

#include <deque>

#include "core/crypto/primitives.h"
#include "core/marks/openings.h"
#include "core/ts/framer.h"
#include "core/ts/picture_pace.h"

namespace lockstep {

class Intake final : public FrameSink {
 public:
  struct Piece {
    LocalTime capture{};
    FrameTraits traits;
    /// As in begin_frame().
    bool follows_loss = false;
    /// The time stamps skip pictures, or cannot tell and the input was silent. The encoder may have
    /// paused, but a loss may also have left no other sign.
    bool follows_pause = false;
    /// The input's line of time has moved later here, which another source's need not have.
    bool moves_line = false;
    std::uint16_t skipped = 0;
    /// The encoder made those while this host stood still.
    bool skip_is_loss = false;
    bool ended = false;
    /// Each source plays its own slate in its own time, so such a picture places nothing.
    bool is_slate = false;
    /// It is the first picture at either end of the feed's slate.
    bool is_cut = false;
    /// None for a picture that never came.
    Bytes bytes;
    /// As in a Frame, once it has ended.
    Bytes opening;
    /// Without the bytes: the numbers that it is signed with, once the Numberer has come to it.
    Frame numbered;
    /// Of the bytes, once something has needed it.
    mutable std::optional<Digest> digest;

    /// Whether another source's input may differ from ours, in it or just before it.
    [[nodiscard]] bool may_differ() const {
      return follows_loss || follows_pause || moves_line || traits.is_flawed() ||
             traits.discontinuity;
    }
  };
  /// Counts frames since the process started.
  using Serial = std::uint64_t;

  void begin_frame(LocalTime now, LocalTime capture, bool follows_loss) override;
  void note_skipped(size_t frames) override {
    skipped_ = std::max(skipped_.value_or(0), static_cast<std::int64_t>(frames));
  }
  void note_later_line() override { moves_line_ = true; }
  void note_slate(bool is_slate) override { is_on_slate_ = is_slate; }
  void add_bytes(LocalTime now, ByteView bytes, bool keyframe) override;
  void end_frame(LocalTime now, const FrameTraits& traits) override;

  /// The feed has long had no keyframe. If this input has shown none either, none is to be awaited.
  void expect_no_keyframes();

  /// What follows is another stream, whatever its time stamps may suggest.
  void start_afresh();
  /// Drops every frame, the open one too.
  void clear();
  /// Keeps the open frame and those from `keep` on, however old.
  void drop_before(LocalTime capture, Serial keep);

  [[nodiscard]] Serial begin_serial() const { return begin_; }
  [[nodiscard]] Serial end_serial() const { return begin_ + frames_.size(); }
  [[nodiscard]] bool holds(Serial serial) const {
    return serial >= begin_ && serial < end_serial();
  }
  Piece& operator[](Serial serial) { return frames_[serial - begin_]; }
  const Piece& operator[](Serial serial) const { return frames_[serial - begin_]; }

  /// Of a frame that has ended.
  [[nodiscard]] const Digest& digest(Serial serial) const;
  /// Silence may end a frame here that another source has whole, in so many `bytes`. Returns the
  /// last of the pieces that it has come in.
  [[nodiscard]] Serial last_piece_of(Serial serial, size_t bytes) const;
  /// For Frame::previous.
  [[nodiscard]] std::uint64_t previous_of(Serial serial) const;

  /// The usual step between the pictures' time stamps, if they have one.
  [[nodiscard]] std::optional<ts::Ticks> picture_period() const { return pace_.period(); }
  /// The same for the frames of a stream without pictures.
  [[nodiscard]] std::optional<ts::Ticks> sound_period() const { return sound_steps_.period(); }
  /// Whether the pictures that the stamps skip before `serial` were lost, or never made. The
  /// video's counter misses one loss in 16, which those of the tables and the sound then show.
  /// Nothing if it is too soon to say.
  [[nodiscard]] std::optional<bool> shows_loss_from(Serial serial, LocalTime now) const;
  /// Whether it has video with a time stamp on every picture, so that no two are alike.
  [[nodiscard]] bool has_stamped_video() const { return stamped_in_a_row_ >= kStampedByHabit; }
  [[nodiscard]] bool is_on_slate() const { return is_on_slate_; }
  [[nodiscard]] LocalTime newest_at() const { return newest_at_; }
  /// When the input last lost something.
  [[nodiscard]] LocalTime damaged_at() const { return damaged_at_; }

 private:
  static constexpr int kStampedByHabit = 8;

  void place_open_piece();
  /// The open piece starts with that picture.
  void count_picture(const ts::Packet& first);
  /// It is of a stream without video, and was cut at `stamp`.
  void time_sound(ts::Ticks stamp);
  void leave_places(std::int64_t lost);

  std::deque<Piece> frames_;
  /// The frame that has begun, until it is known to need a place of its own.
  std::optional<Piece> open_;
  /// Each frame grows in this, and is then kept at its exact size.
  Bytes buffer_;
  Openings openings_;
  Serial begin_ = 0;
  std::optional<Serial> last_picture_;
  ts::PicturePace pace_;
  /// Before the open frame, as the framer has told. It does for each picture and each cut of sound.
  std::optional<std::int64_t> skipped_;
  int stamped_in_a_row_ = 0;
  ts::Steps sound_steps_;
  /// The last stamp of a stream without video, and the step that led to it.
  std::optional<ts::Ticks> last_sound_;
  ts::Ticks sound_step_ = 0;
  /// Of the last frame that has ended.
  LocalTime last_capture_{};
  /// Pauses aside.
  Duration without_keyframe_{};
  bool has_had_keyframe_ = false;
  bool is_on_slate_ = false;
  bool moves_line_ = false;
  bool awaits_cut_ = false;
  bool last_was_damaged_ = false;
  /// The open picture shows no clock, and there is time for others before it.
  bool may_follow_hole_ = false;
  LocalTime newest_at_ = kLongAgo;
  LocalTime damaged_at_ = kLongAgo;
};

}  // namespace lockstep
