#include "core/telemetry/output_log.h"

#include <gtest/gtest.h>

#include "core/telemetry/account.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{480'000h};

Entry run(std::string_view kind, Duration length, std::string output = "") {
  const auto frames = static_cast<std::uint64_t>(length / 20ms);
  return {.kind = std::string(kind),
          .from = kStart,
          .to = kStart + length,
          .output = std::move(output),
          .epoch = 1,
          .first = 1,
          .last = frames,
          .frames = frames};
}

TEST(OutputLog, AnEarlyOutputIsNotOwedOnceItIsTakenAway) {
  for (const bool restarts : {false, true}) {
    for (const Duration early : {0ms, 1900ms, 2500ms, 5000ms, 7900ms}) {
      FeedRecord feed;
      feed.add_from_source(run(kOnAirEntry, 50s));
      SiteRecord site;
      HostRecord& host = site["lima"];
      host.add(1, run(kPlayedEntry, 50s), kAllTime);
      host.add(1, run(kPlayedEntry, 20s + early, "early"), kAllTime);
      OutputLog log;
      for (Duration at = 0s; at < 50s; at += 250ms) {
        if (restarts && at == 20s) log = {};
        const std::vector<OutputDeliveries> outputs{{.output = at < 20s ? "early" : "other"}};
        log.tick(kStart + at, {}, outputs, host.output_lists, 8s);
      }
      const SiteReport report = Accountant(feed).site(site);
      EXPECT_EQ(report.hosts.at(0).outputs.at("early").unrecorded, 0s) << to_ms(early);
      EXPECT_LT(host.output_lists.size(), 20U);
    }
  }
}

}  // namespace
}  // namespace lockstep
