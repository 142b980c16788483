// What the wall and the report say of real processes, against what their decoders were sent.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "app/record/as_run.h"
#include "app/record/as_run_file.h"
#include "app/record/as_run_reader.h"
#include "app/status/status_client.h"
#include "lab/real/rig.h"

namespace lockstep::lab {
namespace {

using testing::HasSubstr;
using testing::StartsWith;

constexpr std::string_view kTwoRegions = R"(
  seconds = 26
  seed = 1
  latency_ms = 1200
  feed = { mbps = 0.5, fps = 30, keyframe_every = 15, keyframe_weight = 4, size_spread = 0.3 }
  clocks = { offset_ms = [-2000, 2000], drift_ppm = [-50, 50] }
  source = { region = "America" }
  region = [{ name = "America", relays = 1, edges = 2 }, { name = "Europe", relays = 1, edges = 3 }]
  path = [{ between = ["America", "America"], rtt_ms = 20, loss = 0.01, jitter_ms = 1 },
          { between = ["Europe", "Europe"], rtt_ms = 20, loss = 0.01, jitter_ms = 1 },
          { between = ["America", "Europe"], rtt_ms = 160, loss = 0.03, jitter_ms = 2 }]
)";
/// So that every count comes to rest before the run ends.
constexpr std::string_view kEncoderStops = "{at_s=20, do='stop_encoder', node='source'}";

/// A whole run, with the source's wall at each second.
struct Watched {
  explicit Watched(const std::vector<std::string>& changes)
      : world(parse_scenario(kTwoRegions, "wall", changes)) {
    Rig rig(world, {.keep = folder.path()});
    rig.agenda().every(1s, kMeasuredStart,
                       [&] { walls.push_back(fetch_status(rig.places()[0].feed)); });
    rig.agenda().at(world.measured_end(), [&] {
      for (NodeIndex edge = world.first_edge(); edge < world.size(); ++edge) {
        const std::string& name = world.nodes()[edge].name;
        decoders[name] = rig.progress(edge);
        own_walls[name] = fetch_status(rig.places()[edge].feed);
      }
    });
    verdict = rig.run();
  }

  [[nodiscard]] std::vector<SiteReport> report() const {
    AsRun as_run(kAllTime.from, kAllTime.to);
    read_entries(as_run_folder(folder.path() / "source.state"), kAllTime.from, kAllTime.to, {},
                 [&](const NodeEntry& named, bool own) { as_run.add(named, own); });
    return as_run.sites(kAllTime.to - 1h);
  }

  /// The source's wall, each edge's own and the report all give the decoder's count.
  void expect_one_account() const {
    const std::vector<SiteReport> sites = report();
    ASSERT_EQ(sites.size(), decoders.size());
    for (size_t index = 0; index < sites.size(); ++index) {
      const auto& [feed, name, account, hosts, testimony, awaited] = sites[index];
      SCOPED_TRACE(name);
      EXPECT_EQ(account.frames_played, decoders.at(name).output);
      // It cannot see what it lacked after its last frame, which may be a group of pictures or two.
      EXPECT_GE(account.frames_missed, decoders.at(name).skipped);
      const std::uint64_t unseen = decoders.at(name).skipped > 0 ? 45 : 0;
      EXPECT_LE(account.frames_missed, decoders.at(name).skipped + unseen);
      EXPECT_GT(hosts.at(0).supply.bytes_received, account.frames_played * 2000);
      for (const Json& site : {walls.back()["sites"][index], own_walls.at(name)["sites"][0]}) {
        EXPECT_EQ(site["frames_played"], account.frames_played);
        EXPECT_EQ(site["frames_missed"], account.frames_missed);
        EXPECT_EQ(site["frames_unrecorded"], 0);
      }
    }
  }

  WorkFolder folder;
  World world;
  std::vector<Json> walls;
  std::map<std::string, Json> own_walls;
  std::map<std::string, EdgeProgress> decoders;
  Report verdict;
};

bool is_cut(const Json& incident) {
  return incident["text"].get<std::string>().find(" cut off") != std::string::npos;
}

std::uint64_t missed_in_europe_but_for_the_cut(const Json& wall) {
  std::uint64_t frames = 0;
  for (const Json& incident : wall["timeline"]) {
    if (incident["kind"] != "gap" || is_cut(incident)) continue;
    for (const auto& entry : incident["frames_missed"].items()) {
      if (entry.key().starts_with("Europe")) frames += entry.value().get<std::uint64_t>();
    }
  }
  return frames;
}

TEST(RealWall, ARegionThatIsCutOffIsToldOnceWithTheDecodersCount) {
  Watched run({fmt::format("fault=[{{at_s=4, do='cut', node='Europe', peer='*', for_s=8}}, {}]",
                           kEncoderStops)});
  run.expect_one_account();
  EXPECT_EQ(run.walls.at(10)["headline"], "Europe is cut off");
  EXPECT_EQ(run.walls.at(10)["seen_by_viewers"], true);

  std::uint64_t skipped = 0;
  for (const auto& [name, decoder] : run.decoders) {
    if (name.starts_with("Europe")) skipped += decoder.skipped;
  }
  EXPECT_EQ(missed_in_europe_but_for_the_cut(run.walls.back()), 0) << run.walls.back()["timeline"];
  std::uint64_t missed = 0;
  for (const SiteReport& site : run.report()) {
    if (site.site.starts_with("Europe")) missed += site.account.frames_missed;
  }
  EXPECT_EQ(missed, skipped);
  std::vector<std::string> of_europe;
  for (const Json& incident : run.walls.at(19)["timeline"]) {
    const bool is_fault = incident["severity"] != "info" && incident["duration_ms"] > 500;
    if (is_fault && incident.dump().find("Europe") != std::string::npos) {
      of_europe.push_back(incident["text"]);
    }
  }
  EXPECT_THAT(of_europe, testing::ElementsAre(testing::AllOf(
                             StartsWith("Europe was cut off for "),
                             HasSubstr(fmt::format("3 sites missed {} frames", skipped)))))
      << run.walls.at(19)["timeline"];
}

TEST(RealWall, AThinLinesCountKeepsUpWithItsDecoder) {
  const Watched run({fmt::format(
      "fault=[{{at_s=1, do='throttle', node='Europe-edge-1', mbps=0.4}}, {}]", kEncoderStops)});
  run.expect_one_account();
  EXPECT_GT(run.decoders.at("Europe-edge-1").skipped, 60);
  const auto missed_at = [&](size_t second) {
    return run.walls.at(second)["sites"][3]["frames_missed"];
  };
  EXPECT_GT(missed_at(12), 0);
  EXPECT_GT(missed_at(20), missed_at(12));
}

TEST(RealWall, UnevenPathsAreNeverCalledInStepWithoutTrustedClocks) {
  const std::vector<std::string> uneven{"seconds=12", "path.2.asymmetry=0.25"};
  const Watched untrusted(uneven);
  const Json& guess = untrusted.walls.at(11)["alignment"];
  EXPECT_GT(untrusted.verdict.steady_skew_ms, 16.7);
  EXPECT_EQ(guess["assumes_even_paths"], true);
  EXPECT_GT(guess["at_most_ms"], untrusted.verdict.steady_skew_ms);

  std::vector<std::string> changes = uneven;
  changes.insert(changes.end(), {"source.trusted_clock=true", "region.Europe.trusted_clocks=1"});
  const Watched trusted(changes);
  const Json& known = trusted.walls.at(11)["alignment"];
  EXPECT_EQ(known["note"], "trusted clocks are in force in every region");
  EXPECT_EQ(known["assumes_even_paths"], false);
  EXPECT_LT(trusted.verdict.steady_skew_ms, 16.7);
}

}  // namespace
}  // namespace lockstep::lab
