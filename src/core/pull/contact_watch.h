#pragma once

#include "core/pull/supplier.h"

namespace lockstep {

/// Tells whether any server hears this node and is heard, and logs each change.
class ContactWatch {
 public:
  explicit ContactWatch(const TreeContext& context) : context_(context) {}

  /// `answered_at`: when any server last answered. `main` may be null.
  void watch(LocalTime now, LocalTime answered_at, const Supplier* main);
  [[nodiscard]] bool in_contact() const { return state_ == State::kInContact; }

 private:
  enum class State : std::uint8_t { kNotYet, kInContact, kLost };

  [[nodiscard]] bool has_contact(LocalTime now, LocalTime answered_at, const Supplier* main) const;

  const TreeContext& context_;
  State state_ = State::kNotYet;
  LocalTime lost_at_ = kLongAgo;
};

}  // namespace lockstep
