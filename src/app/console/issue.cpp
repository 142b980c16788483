#include "app/console/issue.h"

#include <fmt/format.h>

#include "core/control/rights.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

/// A neighbour that has died stays on the list for a while, and is not waited for any longer.
constexpr Duration kWaitForPeers = 5s;
constexpr Duration kWaitForEffect = 10s;
/// Less than a node doubts its peers for.
constexpr Duration kWaitForSource = 8s;
constexpr Duration kWaitForDisk = 20s;
constexpr size_t kRecordsInAnAnswer = 150;

Progress await_progress(const std::filesystem::path& state_dir, NodeCommand request,
                        bool is_source_enough) {
  request.verb = Verb::kGetProgress;
  bool has_reached_source = false;
  for (const LocalTime start = local_now();;) {
    auto progress = ask_node_for<Progress>(state_dir, request);
    has_reached_source |= progress.has_reached_source;
    progress.has_reached_source = has_reached_source;
    const bool is_in_force = progress.hindrance.empty() && progress.has_reached_source;
    if (is_in_force && is_source_enough) return progress;
    const Duration patience = !progress.is_stored && progress.disk_trouble.empty() ? kWaitForDisk
                              : !is_in_force                                       ? kWaitForEffect
                              : !progress.is_stored || progress.peers_behind > 0   ? kWaitForPeers
                                                                                   : 0ns;
    if (progress.is_overtaken || local_now() >= start + patience) return progress;
  }
}

Outcome carry_out(const std::filesystem::path& state_dir, NodeCommand request,
                  bool is_source_enough) {
  const std::string remark = ask_node(state_dir, request);
  // One page speaks for its table.
  request.records = {request.records.front(), request.records.back()};
  return {describe(request.records.front()), remark,
          await_progress(state_dir, request, is_source_enough)};
}

/// Empty if all is done.
std::string shortfall_of(const Progress& progress) {
  if (!progress.hindrance.empty()) return progress.hindrance + "\n";
  std::string text;
  if (!progress.has_reached_source) {
    text +=
        "This node obeys it, but no source has confirmed it, so sites may go on as before. It is "
        "passed on once one can be reached; to be sure, run this again beside a source.\n";
  }
  if (!progress.is_stored) {
    text += fmt::format(
        "It is not stored, so a restart may lose it: {}. The node keeps trying.\n",
        progress.disk_trouble.empty() ? "the disk does not answer" : progress.disk_trouble);
  }
  return text;
}

}  // namespace

bool await_source(const std::filesystem::path& state_dir) {
  ask_node(state_dir, {.verb = Verb::kDoubtPeers});
  for (const LocalTime end = local_now() + kWaitForSource; local_now() < end;) {
    if (ask_node_for<bool>(state_dir, {.verb = Verb::kIsHeard})) return true;
  }
  return false;
}

Bytes rights_answer(std::span<const ControlRecord> records, const NodeCommand& request) {
  records = records.subspan(std::min<size_t>(request.skipped, records.size()));
  records = records.first(std::min(records.size(), kRecordsInAnAnswer));
  return encode_body(std::vector(records.begin(), records.end()));
}

std::vector<ControlRecord> ask_for_rights(const std::filesystem::path& state_dir) {
  std::vector<ControlRecord> records;
  for (size_t count = kRecordsInAnAnswer; count == kRecordsInAnAnswer;) {
    const auto more = ask_node_for<std::vector<ControlRecord>>(
        state_dir,
        {.verb = Verb::kGetRights, .skipped = static_cast<std::uint32_t>(records.size())});
    records.insert(records.end(), more.begin(), more.end());
    count = more.size();
  }
  // A table that comes meanwhile may be missed, which is safe, since an edit is merged with it.
  if (!records.empty() && !Rights::from_pages(records)) {
    throw std::runtime_error("the rights changed while they were read; try again");
  }
  return records;
}

void issue(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
           const std::string& feed) {
  hand_in(state_dir, records, feed).tell();
}

Outcome hand_in(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
                const std::string& feed) {
  return carry_out(state_dir, {.verb = Verb::kIssue, .records = records, .feed = feed}, false);
}

Outcome hand_to_source(const std::filesystem::path& state_dir,
                       const std::vector<ControlRecord>& records) {
  return carry_out(state_dir, {.verb = Verb::kIssue, .records = records}, true);
}

void Outcome::tell() const {
  const std::string spread =
      progress.peers == 0
          ? "This node is linked to no other yet, and will pass it on when it is."
          : fmt::format("{} of this node's {} neighbours have confirmed it, and pass it on.",
                        progress.peers - progress.peers_behind, progress.peers);
  if (const std::string shortfall = shortfall_of(progress); !shortfall.empty()) {
    throw std::runtime_error(fmt::format("not done: {}.\n{}{}", subject, shortfall,
                                         progress.hindrance.empty() ? spread : ""));
  }
  fmt::print("Done: {}.\n{}{}\n", subject, remark, spread);
}

}  // namespace lockstep
