#pragma once

// The feed's recent frames as a source has received or published them, each paired with the frame
// of its own input that has the same bytes: its twin. By these a standby knows whether it has the
// leader's encoder, and where in its input to carry on.

#include <map>
#include <optional>

#include "core/source/intake.h"

namespace lockstep {

class Shadow {
 public:
  struct Entry {
    FramePtr frame;
    std::optional<Intake::Serial> twin;
  };
  using Entries = std::map<FrameNumber, Entry>;

  explicit Shadow(const Intake& intake) : intake_(intake) {}

  /// Another source's frame.
  void add(const FramePtr& frame);
  /// This source's own frame, which needs no bytes.
  void add_own(const Frame& frame, Intake::Serial serial);
  /// Looks for the twins of the frames that the intake has completed since the last call.
  void catch_up();
  /// A new epoch gives these numbers afresh.
  void forget_from(FrameNumber first) {
    entries_.erase(entries_.lower_bound(first), entries_.end());
  }

  /// Whether the other source's frames, when last they came, were found in our input.
  [[nodiscard]] bool shares_encoder() const { return shares_encoder_; }
  /// Whether they ever were.
  [[nodiscard]] bool has_shared_encoder() const { return has_shared_encoder_; }
  /// Holds until a twin is found, so it outlasts the frames that showed it.
  void note_another_encoder() { has_another_encoder_ = true; }
  [[nodiscard]] bool has_another_encoder() const { return has_another_encoder_; }
  [[nodiscard]] const Entries& entries() const { return entries_; }

  /// The last twin before a stretch that the input of `epoch` lost and ours holds whole, and that
  /// ends with a deadline after `due_after`. The end if there is none.
  [[nodiscard]] Entries::const_iterator before_loss(Epoch epoch, FeedTime due_after) const;

 private:
  void drop_past(FeedTime now);
  [[nodiscard]] bool is_twin(const Frame& frame, Intake::Serial serial) const;
  [[nodiscard]] bool holds_more_between(Entries::const_iterator first,
                                        Entries::const_iterator last) const;

  const Intake& intake_;
  Entries entries_;
  Intake::Serial compared_until_ = 0;
  bool shares_encoder_ = false;
  bool has_shared_encoder_ = false;
  bool has_another_encoder_ = false;
};

}  // namespace lockstep
