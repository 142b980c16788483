// A stream can lose its sound or its tables on the way to the source, and keep every picture. Edges
// then play it faithfully and record nothing, so the source says what it was given.
#pragma once

#include <map>
#include <optional>
#include <vector>

#include "core/account/entry.h"
#include "core/node/status.h"

namespace lockstep {

/// Turns the counts of a source's input into entries, while it leads.
class InputLog {
 public:
  void tick(LocalTime now, const NodeStatus& status, std::vector<Entry>& finished);
  void close(std::vector<Entry>& finished);

  /// The faults of the last ten seconds, such as "lost datagrams, continuity errors".
  [[nodiscard]] const std::string& recent() const { return recent_; }

 private:
  /// By the words for them.
  using Counts = std::map<std::string_view, std::uint64_t>;

  [[nodiscard]] Counts faults_since_last_look(const InputStatus& input) const;

  std::optional<InputStatus> last_;
  LocalTime looked_at_ = kLongAgo;
  std::map<std::string_view, LocalTime> seen_at_;
  std::string recent_;
  std::optional<Entry> open_;
  Counts open_counts_;
};

}  // namespace lockstep
