#include "core/telemetry/unneeded_log.h"

#include <gtest/gtest.h>

#include "core/account/account.h"
#include "core/base/random.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};

UtcTime time_of(FrameNumber frame) { return kStart + (20ms * static_cast<int>(frame)); }

Entry entry_of(std::string_view kind, FrameNumber first, FrameNumber end,
               std::string_view subject) {
  return {.kind = std::string(kind),
          .from = time_of(first),
          .to = time_of(end),
          .subject = std::string(subject),
          .epoch = 1,
          .first = first,
          .last = end - 1,
          .frames = end - first,
          .dating = {1, kStart.time_since_epoch()}};
}

TEST(UnneededLog, OnlyTheFramesThatAChannelWouldHaveGivenOutAreMissed) {
  for (std::uint64_t seed = 1; seed <= 100; ++seed) {
    Random random(seed);
    const FrameNumber first = 100 + random.below(400);
    const FrameNumber end = first + 1 + random.below(400);
    const FrameNumber cut = 5 * random.below(200);
    UnneededLog log;
    for (FrameNumber due = 0; due < 1000; due += 5) log.tick(time_of(due), due <= cut);
    std::vector entries{entry_of(kPlayedEntry, 0, first, kStandingBy),
                        entry_of(kGapEntry, first, end, to_string(Cause::kNotReceived)),
                        entry_of(kPlayedEntry, end, 1000, "")};
    log.excuse(entries);

    FeedRecord feed;
    feed.add_from_source(entry_of(kOnAirEntry, 0, 1000, ""));
    HostRecord host;
    for (const Entry& entry : entries) host.add({.node = "oslo", .site = "oslo", .entry = entry});
    EXPECT_EQ(Accountant(feed).site("oslo", {{"oslo", &host}}, kAllTime).account.frames_missed,
              end - std::clamp(cut, first, end));
  }
}

}  // namespace
}  // namespace lockstep
