#include "app/ops/as_run.h"

#include <gmock/gmock.h>
#include <unistd.h>

#include <fstream>

#include "app/ops/as_run_text.h"
#include "app/ops/json.h"
#include "app/ops/record_file.h"
#include "app/ops/record_writer.h"
#include "core/base/utc_text.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Twenty seconds before midnight, at 50 frames a second.
const UtcTime kStart = *parse_utc("2027-06-14T23:59:40Z");
constexpr Duration kSpan = 20ms;

class AsRunTest : public testing::Test {
 protected:
  ~AsRunTest() override { fs::remove_all(root_); }

  SiteEntry entry(std::string site, std::string_view kind, Duration from, Duration to) {
    const auto first = static_cast<FrameNumber>(from / kSpan);
    const auto frames = static_cast<std::uint64_t>((to - from) / kSpan);
    const bool gap = kind == kGapEntry;
    return {.site = std::move(site),
            .role = kind == kOnAirEntry ? Role::kSource : Role::kEdge,
            .number = next_number_++,
            .entry = {.kind = std::string(kind),
                      .from = kStart + from,
                      .to = kStart + to,
                      .subject = gap ? "late" : "",
                      .first = first,
                      .last = first + frames - 1,
                      .frames = frames,
                      .spoiled = gap ? to - from : 0s,
                      .clock_error = gap ? 0s : to / 10'000}};
  }
  /// "lima" plays 30 s with a gap over midnight, and "oslo" dies after 10 s.
  std::vector<SiteEntry> match() {
    std::vector entries{entry("lima", kPlayedEntry, 0s, 10s), entry("lima", kPlayedEntry, 10s, 19s),
                        entry("lima", kGapEntry, 19s, 21s),   entry("lima", kPlayedEntry, 21s, 30s),
                        entry("oslo", kPlayedEntry, 0s, 10s), entry("main", kOnAirEntry, 0s, 30s)};
    entries[3].entry.spoiled = 500ms;
    return entries;
  }
  std::vector<SiteReport> report(Duration from, Duration to,
                                 std::initializer_list<const char*> folders = {"one"}) {
    AsRun as_run(kStart + from, kStart + to);
    for (const char* folder : folders) {
      damaged_ += read_entries(root_ / folder, kStart + from, kStart + to,
                               [&](const SiteEntry& named) { as_run.add(named); });
    }
    return as_run.sites(now_);
  }

  fs::path root_ = fs::path(testing::TempDir()) / ("as-run-" + std::to_string(getpid()));
  std::uint64_t next_number_ = 0;
  size_t damaged_ = 0;
  UtcTime now_ = kStart + 1h;
};

TEST_F(AsRunTest, AddsUpAMatchAcrossMidnightAndDoesNotPassADeadSiteAsPerfect) {
  append_entries(root_ / "one", match());
  EXPECT_THAT(sites_csv(report(-1h, 1h)),
              testing::EndsWith("\nlima,1400,100,1,2.500,0.000,3.000,late: 100\n"
                                "oslo,500,0,0,0.000,20.000,1.000,\n"));
}

TEST_F(AsRunTest, AdjoiningSpansAddUpToTheWhole) {
  append_entries(root_ / "one", match());
  for (Duration seam = 7ms; seam < 30s; seam += 333ms) {
    const SiteReport before = report(0s, seam).at(0);
    const SiteReport after = report(seam, 30s).at(0);
    EXPECT_EQ(before.frames_played + before.frames_missed, (seam + kSpan - 1ns) / kSpan);
    EXPECT_EQ(before.frames_played + after.frames_played, 1400U);
    EXPECT_EQ(before.frames_missed + after.frames_missed, 100U);
    EXPECT_NEAR(to_seconds(before.spoiled + after.spoiled), 2.5, to_seconds(kSpan));
  }
}

TEST_F(AsRunTest, CutsAGapToTheSpanAndListsASiteThatIsAbsentFromIt) {
  append_entries(root_ / "one", match());
  const auto sites = report(20s, 30s);
  EXPECT_THAT(gaps_csv(sites), HasSubstr("\nlima,2027-06-15T00:00:00.000Z,2027-06-15T00:00:01.000Z,"
                                         "0,1000,1049,50,late\n"));
  EXPECT_EQ(Json::parse(sites_json(sites))["sites"][1]["unrecorded_seconds"], 10);
}

TEST_F(AsRunTest, DoesNotBlameASiteForEntriesThatAreStillOnTheirWay) {
  append_entries(root_ / "one", match());
  now_ = kStart + 33s;
  EXPECT_EQ(report(0s, 1h).at(1).unrecorded, 3s);
}

TEST_F(AsRunTest, JoinsThePiecesOfOneGap) {
  append_entries(root_ / "one",
                 std::vector{entry("lima", kGapEntry, 1s, 2s), entry("lima", kGapEntry, 0s, 1s),
                             entry("lima", kGapEntry, 3s, 4s)});
  EXPECT_THAT(report(0s, 10s).at(0).gaps, testing::ElementsAre(testing::Field(&Entry::frames, 100),
                                                               testing::Field(&Entry::frames, 50)));
}

TEST_F(AsRunTest, MergesOverlappingRecordsWithoutCountingTwice) {
  const auto entries = match();
  append_entries(root_ / "one", std::span(entries).first(3));
  append_entries(root_ / "two", std::span(entries).subspan(1));
  EXPECT_EQ(report(0s, 30s, {"one", "two"}).at(0).frames_played, 1400U);
}

TEST_F(AsRunTest, HalfALineCostsOnlyItself) {
  RecordWriter(root_ / "one").add(entry("lima", kPlayedEntry, 0s, 5s));
  std::ofstream(root_ / "one/2027-06-14.v1.jsonl", std::ios::app) << R"({"site":"li)";
  RecordWriter(root_ / "one").add(entry("lima", kPlayedEntry, 5s, 10s));
  EXPECT_EQ(report(0s, 10s).at(0).frames_played, 500U);
  EXPECT_EQ(damaged_, 1U);
}

TEST_F(AsRunTest, KeepsEntriesUntilTheDiskTakesThem) {
  fs::create_directories(root_);
  std::ofstream(root_ / "one") << "a file where the folder should be";
  {
    RecordWriter writer(root_ / "one");
    writer.add(entry("lima", kPlayedEntry, 0s, 5s));
    while (!writer.trouble()) std::this_thread::sleep_for(20ms);
    fs::remove(root_ / "one");
    writer.add(entry("lima", kPlayedEntry, 5s, 10s));
  }
  EXPECT_EQ(report(0s, 10s).at(0).frames_played, 500U);
}

TEST_F(AsRunTest, RefusesANewerFormat) {
  append_entries(root_ / "one", match());
  std::ofstream(root_ / "one/2027-06-14.v2.jsonl") << "{}\n";
  EXPECT_THROW(report(0s, 10s), std::runtime_error);
}

TEST(AsRunText, WordsStayWordsInASpreadsheet) {
  EXPECT_THAT(sites_csv({{.site = "=a,\"b\""}}), HasSubstr("\n\"'=a,\"\"b\"\"\",0,"));
}

TEST(UtcText, ReadsWhatPeopleWriteAndRefusesTheRest) {
  EXPECT_EQ(utc_text(*parse_utc("2028-02-29")), "2028-02-29T00:00:00.000Z");
  EXPECT_EQ(utc_text(*parse_utc("2027-06-14 19:05")), "2027-06-14T19:05:00.000Z");
  EXPECT_EQ(utc_text(*parse_utc("2027-06-14T19:05:07.25Z")), "2027-06-14T19:05:07.250Z");
  for (const char* text :
       {"", "2027-02-29", "2027-06-14T24:00", "2027-06-14T19:00+02:00", "today"}) {
    EXPECT_FALSE(parse_utc(text)) << text;
  }
}

}  // namespace
}  // namespace lockstep
