#pragma once

// All tokens apply from the API's one folder, so `lockstep apply` takes each of them to know what
// the others have applied. And an old copy of the plan can have the same bytes as a correction. So
// a copy says in the key `made_from` which plan it was made from, and may replace the stored plan
// only if nobody but its sender has changed that since.
//
// A text without that key counts as made from the first plan that the API had. So a token that has
// the plan to itself never meets the key.

#include <filesystem>
#include <string>

namespace lockstep {

struct PlanCopy {
  /// Without the key.
  std::string text;
  std::string made_from;

  static PlanCopy read(std::string_view whole);
};

class SeenPlans {
 public:
  explicit SeenPlans(const std::filesystem::path& state_dir)
      : file_(state_dir / "seen-plans.json") {}

  // These throw std::runtime_error if the file cannot be read or written.

  /// So that a plan which is copied in later counts as a change.
  void note_at_start(std::string_view stored) const;
  /// The stored plan as the token is to edit it.
  [[nodiscard]] std::string copy_for(const std::string& token, std::string_view stored) const;
  [[nodiscard]] bool may_replace(const std::string& token, std::string_view stored,
                                 const PlanCopy& sent) const;
  void note_applied(const std::string& token, std::string_view replaced,
                    const PlanCopy& sent) const;

 private:
  std::filesystem::path file_;
};

}  // namespace lockstep
