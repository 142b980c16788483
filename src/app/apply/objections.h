#pragma once

// Why a plan needs --force. A refusal gives all reasons at once, and the folder remembers them, so
// that the --force which follows it undoes nothing that has come up since.

#include <filesystem>
#include <set>
#include <string>
#include <vector>

namespace lockstep {

class Objections {
 public:
  /// `lines` are indented. Without any, there is no such objection.
  void add(const std::string& reason, const std::string& lines);
  /// It is the same objection for as long as `subject` is, however `reason` words it.
  void add_about(const std::string& subject, const std::string& reason);
  /// For what the refusal lists elsewhere.
  void add_unworded(const std::string& lines);

  [[nodiscard]] bool empty() const { return reasons_.empty(); }
  /// To follow "since", and end in a new line.
  [[nodiscard]] std::string text() const;
  [[nodiscard]] bool goes_beyond(const Objections& named) const;

  void save(const std::filesystem::path& file) const;
  /// It has no text.
  static Objections load(const std::filesystem::path& file);

 private:
  std::vector<std::string> reasons_;
  std::set<std::string> items_;
};

}  // namespace lockstep
