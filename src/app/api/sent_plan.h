#pragma once

// A plan may come into force though its call never learns that, as when the API dies meanwhile. So
// it is written down before it is applied, and the log decides whether it replaces the stored one.

#include <filesystem>
#include <functional>

#include "core/base/time.h"

namespace lockstep {

/// Its calls throw std::runtime_error if a file cannot be read or written. Make one at a time.
class SentPlan {
 public:
  SentPlan(std::filesystem::path state_dir, std::filesystem::path stored_plan)
      : state_dir_(std::move(state_dir)), stored_plan_(std::move(stored_plan)) {}

  /// `list` is the file of its Admissions.
  void note(const std::string& token, const std::string& text,
            const std::filesystem::path& list) const;
  /// It is in force, and becomes the stored plan.
  void store() const;
  /// Stores one that was left open, if the token's plan of that version has come into force.
  void review(
      const std::function<bool(const std::string& token, UtcTime version)>& is_in_force) const;
  /// Before another is applied. Should this one come into force after all, it counts as someone
  /// else's change, which only `force` undoes.
  void give_up() const;

 private:
  [[nodiscard]] std::filesystem::path file() const { return state_dir_ / "sent-plan.json"; }

  std::filesystem::path state_dir_;
  std::filesystem::path stored_plan_;
};

}  // namespace lockstep
