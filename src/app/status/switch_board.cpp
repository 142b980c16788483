#include "app/status/switch_board.h"

#include <ranges>

#include "app/status/readiness.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

constexpr size_t kRowsOfEach = 3;
constexpr size_t kMostRows = 200;
constexpr Duration kShownWithin = 1h;

/// The worst comes first.
enum class Progress : std::uint8_t { kApart, kUninformed, kInformed, kCut, kNoChannel };
constexpr std::array<std::string_view, 5> kProgressNames{"apart", "uninformed", "informed", "cut",
                                                         "no_channel"};

struct EdgeRow {
  std::string_view name;
  Progress progress = Progress::kInformed;
  /// Its receipt, or why it may not know of the switch.
  std::string words;
};

using NodesByName = std::unordered_map<std::string_view, const NodeView*>;

/// A receipt names the feed, the frame and the switch's time, so those of one cut are equal. An
/// edge that restarts gives another, and the first is the one that counts.
std::string receipt_of(const NodeView& edge, const std::string& at) {
  for (const auto& episode : *edge.history.episodes()) {
    const Entry& entry = episode->entry;
    if (entry.kind == "switch" && entry.message.find(at) != std::string::npos) return entry.message;
  }
  return {};
}

void mark_those_apart(std::vector<EdgeRow>& rows) {
  std::map<std::string_view, size_t> counts;
  for (const EdgeRow& row : rows) {
    if (row.progress == Progress::kCut) ++counts[row.words];
  }
  const auto usual = std::ranges::max_element(counts, {}, [](auto& one) { return one.second; });
  for (EdgeRow& row : rows) {
    if (row.progress == Progress::kCut && row.words != usual->first)
      row.progress = Progress::kApart;
  }
}

/// The making of one page.
class SwitchPage {
 public:
  explicit SwitchPage(const Snapshots& feeds)
      : feeds_(feeds),
        judge_(*tournament().attendance, progress_of(tournament().decisions->position()),
               tournament().attendance_at) {
    for (size_t place = 0; const Rights::Host& host : tournament().attendance->plan->hosts)
      places_[host.name] = place++;
  }

  Json json(UtcTime at, const std::string& feed, const std::vector<std::string>& edges,
            const std::string& chosen) {
    const std::string date = utc_text(at);
    const std::string id = feed + '/' + date;
    const NodesByName& nodes = nodes_of(feed);
    std::vector<EdgeRow> rows;
    for (const std::string& edge : edges) {
      if (places_.contains(edge)) rows.push_back(row_of(edge, nodes, date));
    }
    mark_those_apart(rows);
    std::ranges::stable_sort(rows, {}, &EdgeRow::progress);

    Json json{{"id", id},
              {"feed", feed},
              {"at", date},
              {"has_receipts", !nodes.empty()},
              {"edges", Json::array()}};
    for (size_t kind = 0; kind < kProgressNames.size(); ++kind) {
      json[std::string(kProgressNames.at(kind))] =
          std::ranges::count(rows, static_cast<Progress>(kind), &EdgeRow::progress);
    }
    for (const EdgeRow& row : std::views::take(rows, id == chosen ? kMostRows : kRowsOfEach)) {
      json["edges"].push_back({{"name", row.name},
                               {"state", kProgressNames.at(static_cast<size_t>(row.progress))},
                               {"why", row.words}});
    }
    return json;
  }

 private:
  [[nodiscard]] const Snapshot::Tournament& tournament() const {
    return feeds_.front()->tournament;
  }

  /// Empty for another source's feed.
  const NodesByName& nodes_of(const std::string& name) {
    const auto [known, is_new] = nodes_.try_emplace(name);
    for (const auto& feed : feeds_) {
      if (!is_new || feed->own.feed != name) continue;
      for (const NodeView& node : feed->cluster.nodes) known->second[node.summary->name] = &node;
    }
    return known->second;
  }

  [[nodiscard]] EdgeRow row_of(const std::string& edge, const NodesByName& nodes,
                               const std::string& at) const {
    if (const auto found = nodes.find(edge); found != nodes.end()) {
      const NodeView& node = *found->second;
      if (std::string receipt = receipt_of(node, at); !receipt.empty())
        return {edge, Progress::kCut, std::move(receipt)};
      if (node.answers() && node.was_heard && !node.summary->channel)
        return {edge, Progress::kNoChannel};
    }
    const size_t host = places_.at(edge);
    Verdict verdict =
        std::ranges::min({judge_.of_presence(host), judge_.of_plan(host)}, {}, &Verdict::readiness);
    const bool has_it = verdict.readiness == Readiness::kReady;
    return {edge, has_it ? Progress::kInformed : Progress::kUninformed, std::move(verdict.why)};
  }

  const Snapshots& feeds_;
  ReadinessJudge judge_;
  /// Among the plan's hosts.
  std::unordered_map<std::string_view, size_t> places_;
  std::map<std::string, NodesByName> nodes_;
};

}  // namespace

Json SwitchBoard::json(const Snapshots& feeds, const std::string& chosen) {
  const Snapshot::Tournament& tournament = feeds.front()->tournament;
  if (std::exchange(read_from_, tournament.decisions) != tournament.decisions)
    switches_ = switches_in(tournament.decisions->facts());
  Json list = Json::array();
  std::optional<SwitchPage> page;
  for (const auto& [turn, edges] : switches_) {
    if (std::chrono::abs(turn.first - tournament.date) > kShownWithin) continue;
    if (!page) page.emplace(feeds);
    list.push_back(page->json(turn.first, turn.second, edges, chosen));
  }
  return list;
}

}  // namespace lockstep
