#pragma once

// All tokens apply from the API's one folder, so `lockstep apply` takes each of them to know what
// the others have applied. This notes which plan each token last fetched or sent, so that one which
// was edited from an older copy undoes nobody's change unasked.

#include <filesystem>
#include <string>

namespace lockstep {

class SeenPlans {
 public:
  explicit SeenPlans(const std::filesystem::path& state_dir)
      : file_(state_dir / "seen-plans.json") {}

  // These throw std::runtime_error if the file cannot be read or written.

  void note_fetched(const std::string& token, std::string_view plan) const;
  void note_applied(const std::string& token, std::string_view plan) const;
  /// So that a plan which is copied in later counts as a change.
  void note_at_start(std::string_view plan) const { note_fetched("at the start", plan); }
  /// A token that has seen no plan keeps its own. It knows the API's only if that has never
  /// changed.
  [[nodiscard]] bool knows(const std::string& token, std::string_view plan) const;
  /// Whether `sent` has more lines in common with a copy that the token had before `plan` than
  /// with `plan` itself. It then undoes what has changed since, though the token has seen that.
  [[nodiscard]] bool is_edit_of_older(const std::string& token, std::string_view sent,
                                      std::string_view plan) const;

 private:
  std::filesystem::path file_;
};

}  // namespace lockstep
