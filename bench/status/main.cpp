// What watching a thousand nodes costs a source: on its loop, and on its other threads.

#include <unistd.h>

#include "app/ops/as_run.h"
#include "app/ops/metrics.h"
#include "app/ops/record_file.h"
#include "app/ops/status_json.h"
#include "app/ops/test_snapshots.h"
#include "core/base/codec.h"
#include "core/base/utc_text.h"
#include "core/telemetry/telemetry.h"
#include "os/http/message.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr size_t kRelays = 49;
constexpr size_t kEdges = 950;

class LeadingRouter : public Router {
 public:
  void send_to_source(LocalTime /*now*/, ByteView /*message*/) override {}
  void send_from_source(LocalTime /*now*/, NodeId /*to*/, ByteView /*message*/) override {}
  [[nodiscard]] std::optional<NodeId> parent() const override { return std::nullopt; }
  [[nodiscard]] const Certificate* leader() const override { return &leader_; }
  [[nodiscard]] const std::vector<Server>& servers() const override { return servers_; }

 private:
  Certificate leader_{.name = "main"};
  std::vector<Server> servers_;
};

template <class Work>
void measure(std::string_view what, size_t times, Work work) {
  std::vector<Duration> spans;
  for (size_t index = 0; index < times; ++index) {
    const LocalTime start = local_now();
    work(index);
    spans.push_back(local_now() - start);
  }
  std::ranges::sort(spans);
  fmt::print("{:<44} median {:9.4f} ms, p99 {:9.4f} ms\n", what, to_ms(spans[times / 2]),
             to_ms(spans[times * 99 / 100]));
}

void measure_loop(const Snapshot& cluster) {
  LeadingRouter router;
  Telemetry telemetry(router, [&](LocalTime) { return cluster.own; }, 1);
  const LocalTime now{};
  telemetry.tick(now);
  const auto& nodes = cluster.cluster.nodes;
  measure("loop: encode and take a report with a gap", 100 * nodes.size(), [&](size_t index) {
    const NodeSummary& node = *nodes[index % nodes.size()].summary;
    const auto round = static_cast<std::uint32_t>(index / nodes.size());
    const UtcTime at = kTestDate - 1h + round * 10s;
    const NodeReport report{1, round, node, false, round, {{std::string(kGapEntry), at, at}}};
    telemetry.handle_from_node(now, {node_id(node.name), node.role},
                               encode(TelemetryMessage::kReport, report));
  });
  measure("loop: tick and snapshot", 1000, [&](size_t) {
    telemetry.tick(now);
    std::ignore = telemetry.snapshot(now);
  });
}

void measure_pages(const Snapshot& cluster) {
  size_t bytes = 0;
  measure("status port: status.json, zipped", 50,
          [&](size_t) { bytes = gzip(json_text(status_json(cluster))).size(); });
  fmt::print("  {} bytes\n", bytes);
  measure("status port: metrics", 50, [&](size_t) { bytes = metrics_text(only(cluster)).size(); });
  fmt::print("  {} bytes\n", bytes);
}

void measure_record() {
  namespace fs = std::filesystem;
  const fs::path folder = fs::temp_directory_path() / fmt::format("bench-status-{}", getpid());
  RecordFiles files(folder, Authority{"final"}.admit("main", Role::kSource, {}, {}, {}));
  measure("record: write ten seconds of all edges", 3h / kEntryPeriod, [&](size_t period) {
    const UtcTime at = kTestDate + static_cast<int>(period) * kEntryPeriod;
    const Entry played{.kind = std::string(kPlayedEntry),
                       .from = at,
                       .to = at + kEntryPeriod,
                       .epoch = 1'800'000'000'000,
                       .first = period * 600,
                       .last = (period * 600) + 599,
                       .frames = 600,
                       .clock_error = 1500us};
    std::vector<NodeEntry> entries;
    entries.reserve(kEdges);
    for (size_t edge = 0; edge < kEdges; ++edge) {
      const std::string name = fmt::format("edge-{}", edge);
      entries.push_back({"final", name, name, Role::kEdge, UINT32_MAX, period, played});
    }
    files.append(entries);
  });
  fmt::print("  {} bytes for three hours\n",
             fs::file_size(folder / (utc_text(kTestDate).substr(0, 10) + ".1.v2.jsonl")));
  measure("report: three hours of all edges", 1, [&](size_t) {
    AsRun as_run(kTestDate, kTestDate + 3h);
    read_entries(folder, kTestDate, kTestDate + 3h, {},
                 [&](const auto& entry, bool own) { as_run.add(entry, own); });
    std::ignore = as_run.sites(kTestDate + 4h);
  });
  fs::remove_all(folder);
}

}  // namespace
}  // namespace lockstep

int main() {
  const auto cluster = lockstep::troubled_cluster(lockstep::kRelays, lockstep::kEdges);
  lockstep::measure_loop(cluster);
  lockstep::measure_pages(cluster);
  lockstep::measure_record();
}
