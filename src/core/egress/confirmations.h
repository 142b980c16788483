// An SRT or RIST output takes whatever it is given, even if its receiver has gone. So a frame
// counts as delivered only once a receiver is heard from after it left, while repair could still
// bring it. An SRT receiver also throws away what it holds when the connection ends, so the frame
// counts only once its time to be played has passed on a live connection.
//
// A cut of the way there looks just like a cut of the way back. So a frame that left for a receiver
// and was not answered for is unknown. It is missed only if it went to nobody, or a hang-up took it
// back (journal/statements.md#lost-answers).
#pragma once

#include <deque>
#include <optional>

#include "core/base/delivery.h"

namespace lockstep {

class Confirmations {
 public:
  /// `heard_at` is when a receiver last answered. Without it, none is there.
  void note_receiver(LocalTime now, std::optional<LocalTime> heard_at);
  /// The receiver is gone. Unless it `can_hang_up`, nobody knows what became of all that it held.
  void note_end(LocalTime now, bool can_hang_up = true);
  /// The frame has left, and is of use to a receiver for `holds_for`. Until `played_at`, hanging up
  /// would take it back. Returns false if there is no room to follow it.
  bool add(LocalTime now, const FrameLabel& frame, Duration holds_for, LocalTime played_at);
  /// Whatever its receivers answer, they may lack some of the frame that was leaving at `sent_at`.
  void note_given_up(LocalTime sent_at);
  /// The receiver may have gone before it played the frames that were due in this time.
  void doubt_due_between(LocalTime from, LocalTime to);
  /// Whether some receiver would tell of a loss in the frames that leave from now on.
  void set_tells_of_loss(bool tells) { tells_of_loss_ = tells; }
  /// No answer is read from here on, so the last frames count as answered if a receiver still was.
  void stop_listening();
  /// Moves the frames whose fate is known to `fates`, in order. Once the output `has_ended`, that
  /// is all.
  void settle(LocalTime now, bool has_ended, std::vector<FrameFate>& fates);
  /// The newest frame that a receiver has answered for, though it may have yet to play it.
  [[nodiscard]] std::optional<FrameNumber> newest_answered() const { return newest_answered_; }
  /// Whether some frame's fate has yet to be told.
  [[nodiscard]] bool holds_any() const { return !sent_.empty(); }

 private:
  enum class State : std::uint8_t { kAwaited, kAnswered, kInDoubt, kLost };
  struct Sent {
    FrameLabel frame;
    LocalTime at;
    LocalTime answer_by;
    LocalTime played_at;
    State state = State::kAwaited;
    bool is_given_up = false;
    bool is_unwitnessed = false;
  };

  void note_answer(LocalTime heard_at);
  [[nodiscard]] bool may_have_died_before(LocalTime now, LocalTime played_at) const;

  std::optional<LocalTime> heard_at_;
  /// The first frame that no answer has followed, even if it has been settled.
  std::optional<Sent> first_unanswered_;
  LocalTime last_sent_at_ = kLongAgo;
  /// When the newest frame left whose fate has been told.
  LocalTime settled_until_ = kLongAgo;
  std::optional<FrameNumber> newest_answered_;
  std::deque<Sent> sent_;
  /// A paced frame may be given up while its last part has yet to leave.
  bool is_next_given_up_ = false;
  bool tells_of_loss_ = true;
};

}  // namespace lockstep
