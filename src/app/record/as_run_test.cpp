#include "app/record/as_run.h"

#include <fmt/format.h>
#include <gmock/gmock.h>
#include <unistd.h>

#include <CLI/CLI.hpp>
#include <fstream>
#include <regex>

#include "app/record/as_run_file.h"
#include "app/record/as_run_line.h"
#include "app/record/as_run_text.h"
#include "app/record/as_run_writer.h"
#include "app/record/json.h"
#include "app/record/report_command.h"
#include "app/record/retention.h"
#include "core/base/random.h"
#include "core/base/utc_text.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

namespace fs = std::filesystem;
using testing::HasSubstr;

/// Twenty seconds before midnight, at 50 frames a second.
const UtcTime kStart = *parse_utc("2027-06-14T23:59:40Z");
constexpr Duration kSpan = 20ms;

/// As a leader whose date is ahead by `step` would have it.
void step_date(NodeEntry& named, Duration step) {
  named.entry.shift(step);
  named.entry.dating.offset += step;
}

/// As format 3 listed an edge's outputs.
Entry list_of_outputs(Duration at, std::initializer_list<std::string_view> outputs) {
  Entry list{.kind = std::string(kOutputsEntry),
             .from = kStart + at,
             .to = kStart + at,
             .message = "has",
             .format = 3};
  for (const std::string_view name : outputs)
    list.message += fmt::format(" {:08x}", static_cast<std::uint32_t>(stable_hash(name)));
  return list;
}

/// Without the columns that have been added since release 0.2.
std::string as_of_old(const std::string& csv) {
  return std::regex_replace(csv, std::regex("(,record|sealed),.*"), "$1");
}

class AsRunTest : public testing::Test {
 protected:
  ~AsRunTest() override { fs::remove_all(root_); }

  NodeEntry entry(const std::string& site, std::string_view kind, Duration from, Duration to) {
    const auto first = static_cast<FrameNumber>(from / kSpan);
    const auto frames = static_cast<std::uint64_t>((to - from) / kSpan);
    const bool gap = kind == kGapEntry;
    return {.feed = "final",
            .node = site,
            .site = site,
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
                      .clock_error = gap ? 0s : to / 10'000,
                      .format = format_}};
  }
  /// A source's word on `host`, which is owed the feed at `site` if that is named.
  NodeEntry claim(std::string_view kind, Duration at, const char* host = "",
                  const char* site = "") {
    NodeEntry named = entry("main", kOnAirEntry, at, at);
    named.entry.kind = kind;
    named.entry.subject = host;
    named.entry.message = site;
    return named;
  }
  /// "lima" plays 30 s with a gap over midnight, and "oslo" dies after 10 s.
  std::vector<NodeEntry> match() {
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
      reading_ = read_entries(root_ / folder, kStart + from, kStart + to, trust_,
                              [&](const NodeEntry& named, bool own) { as_run.add(named, own); });
    }
    return as_run.sites(now_);
  }

  void write(const char* folder, std::span<const NodeEntry> entries) {
    AsRunFiles(root_ / folder, key_).append(entries);
  }
  /// `start` is the day and the number.
  fs::path file_of(const char* folder, const std::string& start) {
    for (const fs::path& file : as_run_files_in(root_ / folder)) {
      if (file.filename().string().starts_with(start + ".")) return file;
    }
    throw std::out_of_range(start);
  }
  /// As `cp` does.
  void copy(const char* from, const char* to, std::string_view ending = "") {
    fs::create_directories(root_ / to);
    for (const fs::path& file : fs::directory_iterator(root_ / from)) {
      if (file.string().ends_with(ending)) {
        fs::copy(file, root_ / to, fs::copy_options::overwrite_existing);
      }
    }
  }
  void run_from_manual(size_t index) {
    std::vector<std::string> lines;
    std::ifstream manual(LOCKSTEP_SOURCE_DIR "/docs/operations.md");
    for (std::string line; std::getline(manual, line);) {
      if (line.starts_with("cp "))
        lines.push_back(fmt::format("cd '{}' && {}", root_.string(), line));
    }
    ASSERT_EQ(lines.size(), 2U);
    // NOLINTNEXTLINE(cert-env33-c,concurrency-mt-unsafe,bugprone-command-processor)
    ASSERT_EQ(std::system(lines[index].c_str()), 0);
  }
  void back_up() {
    fs::create_directories(root_ / "BACKUP");
    run_from_manual(0);
    fs::rename(*fs::directory_iterator(root_ / "BACKUP"), root_ / "BACKUP/NEWEST");
  }
  void restore() { run_from_manual(1); }
  Credentials key_of(const std::string& name, Role role, Duration issued) {
    return authority_.admit(name, role, digest_of(bytes_of(name + std::to_string(issued.count()))),
                            UtcTime{issued}, kStart + 24h);
  }
  Account total(Duration from, Duration to) { return report(from, to).at(0).account; }
  Proof proof() {
    report(-1h, 1h);
    return reading_.proof;
  }

  fs::path root_ = fs::path(testing::TempDir()) / ("as-run-" + std::to_string(getpid()));
  /// Stored records must keep their figures, so most tests are of the last release's format.
  std::uint8_t format_ = 3;
  std::uint64_t next_number_ = 0;
  AsRunReading reading_;
  std::string printed_;
  Authority authority_{"final", digest_of(bytes_of("1"))};
  Credentials key_ =
      authority_.admit("main", Role::kSource, digest_of(bytes_of("2")), {}, kStart + 24h);
  Trust trust_{{key_.authority}};
  UtcTime now_ = kStart + 1h;
};

TEST_F(AsRunTest, AddsUpAMatchAcrossMidnightAndDoesNotPassADeadSiteAsPerfect) {
  write("one", match());
  EXPECT_THAT(as_of_old(sites_csv({report(-1h, 1h)})),
              testing::EndsWith("\nlima,1400,100,1,2.500,0.000,3.000,late: 100,final,sealed\n"
                                "oslo,500,0,0,0.000,20.000,1.000,,final,sealed\n"));
}

TEST_F(AsRunTest, AdjoiningSpansAddUpToTheWhole) {
  write("one", match());
  for (Duration seam = 7ms; seam < 30s; seam += 333ms) {
    const Account before = total(0s, seam);
    const Account after = total(seam, 30s);
    EXPECT_EQ(before.frames_played + before.frames_missed, (seam + kSpan - 1ns) / kSpan);
    EXPECT_EQ(before.frames_played + after.frames_played, 1400U);
    EXPECT_EQ(before.frames_missed + after.frames_missed, 100U);
    EXPECT_NEAR(to_seconds(before.spoiled + after.spoiled), 2.5, to_seconds(kSpan));
  }
}

TEST_F(AsRunTest, CutsAGapToTheSpanAndListsASiteThatIsAbsentFromIt) {
  write("one", match());
  const auto sites = report(20s, 30s);
  EXPECT_THAT(gaps_csv({sites}),
              HasSubstr("\nlima,2027-06-15T00:00:00.000Z,2027-06-15T00:00:01.000Z,"
                        "0,1000,1049,50,late,"));
  EXPECT_EQ(Json::parse(report_json({sites}))["sites"][1]["unrecorded_seconds"], 10);
}

TEST_F(AsRunTest, DoesNotBlameASiteForEntriesThatAreStillOnTheirWay) {
  write("one", match());
  now_ = kStart + 35s;
  EXPECT_EQ(report(0s, 1h).at(1).account.unrecorded, 3s);
}

TEST_F(AsRunTest, JoinsThePiecesOfOneGap) {
  write("one", std::vector{entry("lima", kGapEntry, 1s, 2s), entry("lima", kGapEntry, 0s, 1s),
                           entry("lima", kGapEntry, 3s, 4s)});
  EXPECT_THAT(report(0s, 10s).at(0).account.gaps,
              testing::ElementsAre(testing::Field(&lockstep::Run::frames, 100),
                                   testing::Field(&lockstep::Run::frames, 50)));
}

TEST_F(AsRunTest, MergesOverlappingRecordsWithoutCountingTwice) {
  const auto entries = match();
  write("one", std::span(entries).first(3));
  write("two", std::span(entries).subspan(1));
  EXPECT_EQ(report(0s, 30s, {"one", "two"}).at(0).account.frames_played, 1400U);
}

TEST_F(AsRunTest, APowerCutInMidWriteCostsOnlyThatWriteAndIsNoEdit) {
  write("one", std::vector{entry("lima", kPlayedEntry, 0s, 5s)});
  const fs::path file = file_of("one", "2027-06-14.1");
  AsRunSeal seal = read_seal(file).value();
  const std::string line = as_run_line(entry("lima", kPlayedEntry, 10s, 15s));
  seal.intended.add_line(line);
  write_seal(file, seal, key_);
  std::ofstream(file, std::ios::app) << line.substr(0, 20);
  write("one", std::vector{entry("lima", kPlayedEntry, 5s, 10s)});
  EXPECT_EQ(total(0s, 1h).frames_played, 500U);
  EXPECT_EQ(reading_.proof, Proof::kSealed);
}

TEST_F(AsRunTest, EveryKindOfEditShows) {
  fs::path file;
  const auto rewrite = [&](auto edit) {
    std::string text = (std::ostringstream() << std::ifstream(file).rdbuf()).str();
    edit(text);
    std::ofstream(file) << text;
  };
  const auto reseal = [&](const Credentials& key) {
    write_seal(file, read_seal(file).value(), key);
  };
  const auto remove_newest = [&] {
    const fs::path newest = file_of("one", "2027-06-14.2");
    fs::remove(newest);
    fs::remove(seal_path(newest));
  };
  const std::vector<std::function<void()>> edits{
      [&] { rewrite([](auto& text) { text[text.find("\"frames\":500") + 9] = '6'; }); },
      [&] { rewrite([](auto& text) { text.erase(0, text.find('\n') + 1); }); },
      [&] { rewrite([](auto& text) { text.erase(text.rfind('\n', text.size() - 2) + 1); }); },
      [&] { rewrite([](auto& text) { text += text.substr(0, text.find('\n') + 1); }); },
      [&] { rewrite([](auto& text) { text += text; }); },
      [&] { rewrite([](auto& text) { text.clear(); }); },
      [&] { fs::remove(file); },
      [&] { fs::remove(seal_path(file)); },
      [&] { fs::remove(file) && fs::remove(seal_path(file)); },
      remove_newest,
      [&] {
        remove_newest();
        write("one", match());
      },
      [&] {
        reseal(Authority{"final", digest_of(bytes_of("9"))}.admit(
            "main", Role::kSource, digest_of(bytes_of("2")), {}, kStart));
      },
      [&] { reseal(authority_.admit("lima", Role::kEdge, digest_of(bytes_of("3")), {}, kStart)); }};
  for (const bool is_followed : {true, false}) {
    for (size_t index = 0; index < edits.size(); ++index) {
      if (!is_followed && index >= 8 && index <= 10) continue;  // That removes an old day whole.
      fs::remove_all(root_);
      write("one", match());
      if (is_followed) write("one", match());
      file = file_of("one", "2027-06-14.1");
      ASSERT_EQ(proof(), Proof::kSealed);
      edits[index]();
      EXPECT_EQ(proof(), Proof::kEdited) << index << is_followed;
    }
  }
}

TEST_F(AsRunTest, TheNewestFileIsMissedWhateverItsKeyOrDayAndARestartDoesNotMendThat) {
  for (const bool is_of_next_day : {false, true}) {
    for (const bool head_goes_too : {false, true}) {
      SCOPED_TRACE(testing::Message() << is_of_next_day << head_goes_too);
      fs::remove_all(root_);
      key_ = key_of("main", Role::kSource, 1s);
      write("one", std::vector{entry("lima", kPlayedEntry, 0s, 5s)});
      if (!is_of_next_day) key_ = key_of("main", Role::kSource, 2s);
      const Duration at = is_of_next_day ? 25s : 5s;
      write("one", std::vector{entry("lima", kGapEntry, at, at + 1s)});
      ASSERT_EQ(proof(), Proof::kSealed);
      const fs::path newest = file_of("one", is_of_next_day ? "2027-06-15.1" : "2027-06-14.2");
      ASSERT_TRUE(fs::remove(newest) && fs::remove(seal_path(newest)));
      if (head_goes_too) fs::remove(head_path(root_ / "one"));
      for (int start = 0; start < 2; ++start) {
        EXPECT_EQ(proof(), head_goes_too ? Proof::kUnchecked : Proof::kEdited);
        write("one", std::vector{entry("lima", kPlayedEntry, at + 1s, at + 2s)});
      }
    }
  }
}

TEST_F(AsRunTest, AnOldDayMayBeRemovedWhole) {
  write("one", match());
  const fs::path old = file_of("one", "2027-06-14.1");
  ASSERT_TRUE(fs::remove(old) && fs::remove(seal_path(old)));
  EXPECT_EQ(proof(), Proof::kSealed);
  write("one", std::vector{entry("lima", kPlayedEntry, 30s, 35s)});
  EXPECT_EQ(proof(), Proof::kSealed);
  EXPECT_EQ(read_head(root_ / "one").value().files.size(), 2U);
}

TEST_F(AsRunTest, OnlyDaysThatAreOverdueByASoundDateAreRemovedAndTheRestStaysSealed) {
  write("one", match());
  const fs::path folder = root_ / "one";
  fs::copy(folder, root_ / "copy");
  fs::rename(root_ / "copy", folder / "restored");
  const Certificate key{.issued = kStart - 24h, .expires = kStart + 2400h};
  EXPECT_TRUE(remove_old_days(folder, 48h, kStart + 48h, key).empty());
  EXPECT_TRUE(remove_old_days(folder, 48h, kStart + 2401h, key).empty());
  EXPECT_THAT(remove_old_days(folder, 48h, kStart + 240h, key), testing::ElementsAre("2027-06-14"));
  EXPECT_EQ(as_run_files_in(folder).size(), 3U);
  fs::remove_all(folder / "restored");
  EXPECT_EQ(proof(), Proof::kSealed);
}

TEST(Retention, GoesByADateThatThisHostAndMostOfItsPeersHaveReached) {
  const UtcTime ahead = kStart + 1440h;
  EXPECT_EQ(date_to_delete_by(ahead, {}), std::nullopt);
  EXPECT_EQ(date_to_delete_by(ahead, {kStart}), kStart);
  EXPECT_EQ(date_to_delete_by(ahead, {ahead, kStart}), kStart);
  EXPECT_EQ(date_to_delete_by(kStart, {ahead, ahead}), kStart);
  EXPECT_EQ(date_to_delete_by(kStart, {kStart, UtcTime{}, kStart}), kStart);
}

TEST_F(AsRunTest, ADayThatIsDeletedBesideABackupOfItLeavesTheRestSealed) {
  write("saved", std::vector{entry("lima", kPlayedEntry, -9s, -5s)});
  copy("saved", "one/restored");
  write("one", match());
  const Certificate key{.issued = kStart - 24h, .expires = kStart + 2400h};
  ASSERT_EQ(remove_old_days(root_ / "one", 48h, kStart + 240h, key).size(), 1U);
  EXPECT_EQ(proof(), Proof::kSealed);
  copy("one", "two/restored");
  report(-1h, 1h, {"two"});
  EXPECT_EQ(reading_.deleted_until, "2027-06-14") << "a backup tells what it had lost too";
}

TEST_F(AsRunTest, ANoteOfADeletionExcusesNoDayThatIsLeftInPart) {
  write("one", match());
  key_ = key_of("main", Role::kSource, 1s);
  write("one", match());
  const fs::path second = file_of("one", "2027-06-14.2");
  ASSERT_TRUE(fs::remove(second) && fs::remove(seal_path(second)));
  std::ofstream(root_ / "one/deleted-until") << "2027-06-14";
  EXPECT_EQ(proof(), Proof::kEdited);
}

TEST_F(AsRunTest, ABackupIsNeverEditedWhateverItsNodeDoesWhileItIsMade) {
  for (std::uint64_t seed = 0; seed < 40; ++seed) {
    fs::remove_all(root_);
    fs::create_directories(root_ / "one/restored");
    Random random(seed);
    auto running = std::make_optional<AsRunFiles>(root_ / "live", key_);
    Duration at = 0s;
    const auto go_on = [&] {
      if (const auto turn = random.next() % 6; turn == 0) {
        running->close();
        running.emplace(root_ / "live", key_);
      } else if (turn == 1) {
        key_ = key_of("main", Role::kSource, 1h + at);
        running->change_key(key_);
      }
      running->append(std::vector{entry("lima", kPlayedEntry, at, at + 6s)});
      at += 6s;
    };
    go_on();
    go_on();
    std::map<std::uint64_t, fs::path> listed;
    for (const fs::path& file : fs::directory_iterator(root_ / "live"))
      listed[random.next()] = file;
    for (const auto& [turn, file] : listed) {
      if (turn % 2 == 0) go_on();
      fs::copy(file, root_ / "one/restored");
    }
    trust_.node = key_.certificate;
    EXPECT_LE(proof(), Proof::kUnchecked) << seed << testing::PrintToString(reading_.remarks);
    EXPECT_GE(total(0s, 1h).frames_played, 600U);
  }
}

TEST_F(AsRunTest, ABackupMayLackOnlyTheLastFilesOfItsLastDaysAndIsThenNotSealed) {
  for (int start = 0; start < 2; ++start) {
    write("live", std::vector{entry("lima", kPlayedEntry, -48h, -48h + 5s),
                              entry("lima", kPlayedEntry, 0s, 5s)});
  }
  for (const auto& [name, expected] : {std::pair{"2027-06-14.2", Proof::kUnchecked},
                                       {"2027-06-14.1", Proof::kEdited},
                                       {"2027-06-12.2", Proof::kEdited}}) {
    copy("live", "one/restored");
    const fs::path file = file_of("one", name);
    ASSERT_TRUE(fs::remove(file) && fs::remove(seal_path(file)));
    report(-50h, 1h);
    EXPECT_EQ(reading_.proof, expected) << name;
  }
}

TEST_F(AsRunTest, ADiskIsFillingWhenItHasNoRoomForAWeek) {
  write("one", match());
  const std::uint64_t day =
      std::max(size_of(file_of("one", "2027-06-14.1")), size_of(file_of("one", "2027-06-15.1")));
  EXPECT_FALSE(warning_of_room(root_ / "one", 7 * day));
  EXPECT_THAT(warning_of_room(root_ / "one", 2 * day).value(), HasSubstr("under 3 more days"));
  EXPECT_FALSE(warning_of_room(root_ / "none", 0));
}

TEST_F(AsRunTest, ALateEntryTellsADayThatWasRemovedWholeFromOneRemovedInPart) {
  for (const bool is_whole : {true, false}) {
    fs::remove_all(root_);
    write("one", std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
    AsRunFiles running(root_ / "one", key_);
    running.append(
        std::vector{entry("lima", kPlayedEntry, 2s, 4s), entry("lima", kPlayedEntry, 30s, 35s)});
    std::vector removed{file_of("one", "2027-06-14.2")};
    if (is_whole) removed.push_back(file_of("one", "2027-06-14.1"));
    for (const fs::path& old : removed) ASSERT_TRUE(fs::remove(old) && fs::remove(seal_path(old)));
    running.append(std::vector{entry("lima", kPlayedEntry, 4s, 5s)});
    EXPECT_EQ(proof(), is_whole ? Proof::kSealed : Proof::kEdited);
  }
}

TEST_F(AsRunTest, SaysWhenSitesMayHaveBeenApartAndWhereFeedTimeBeganAfresh) {
  format_ = kRecordFormat;
  std::vector entries{entry("main", kOnAirEntry, 0s, 4s), entry("main", kOnAirEntry, 4s, 10s),
                      entry("lima", kPlayedEntry, 0s, 8s), entry("main", kOnAirEntry, 15s, 18s)};
  for (NodeEntry& named : entries) named.entry.dating.timeline = 1;
  entries[1].entry.may_be_apart = true;
  entries[3].entry.dating.timeline = 2;
  AsRun as_run(kStart, kStart + 1min);
  for (const NodeEntry& named : entries) as_run.add(parse_as_run_line(as_run_line(named)).value());
  const std::vector<SiteReport> sites = as_run.sites(now_);
  EXPECT_EQ(Json::parse(report_json({sites}))["sites"][0]["may_be_apart_seconds"], 4);
  EXPECT_THAT(as_run.remarks(sites),
              testing::ElementsAre(
                  HasSubstr("23:59:44.000Z to 2027-06-14T23:59:50.000Z sites may not have been"),
                  HasSubstr("afresh between 2027-06-14T23:59:50.000Z and 2027-06-14T23:59:55")));
}

TEST_F(AsRunTest, ARecordThatIsRestoredBesideARunningNodeStaysWholeAndSoDoesItsOwn) {
  write("saved",
        std::vector{entry("lima", kPlayedEntry, 0s, 4s), entry("lima", kGapEntry, 4s, 5s)});
  AsRunFiles running(root_ / "one", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 10s, 12s)});
  copy("saved", "one");
  running.append(std::vector{entry("lima", kPlayedEntry, 12s, 15s)});
  write("one", std::vector{entry("lima", kPlayedEntry, 15s, 16s)});
  EXPECT_EQ(total(0s, 1h).frames_played, 500U);
  EXPECT_EQ(total(0s, 1h).frames_missed, 50U);
  EXPECT_EQ(reading_.proof, Proof::kSealed);
}

TEST_F(AsRunTest, TheManualsBackupAndRestoreWorkBesideARunningNode) {
  write("STATE/as-run", std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  AsRunFiles running(root_ / "STATE/as-run", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 2s, 4s)});
  back_up();
  running.append(std::vector{entry("lima", kPlayedEntry, 4s, 6s)});
  const fs::path lost = file_of("STATE/as-run", "2027-06-14.1");
  ASSERT_TRUE(fs::remove(lost) && fs::remove(seal_path(lost)));
  restore();
  running.append(std::vector{entry("lima", kPlayedEntry, 6s, 8s)});
  for (const auto& [folder, frames] : {std::pair{"BACKUP/NEWEST", 200U}, {"STATE/as-run", 400U}}) {
    EXPECT_EQ(report(0s, 1h, {folder}).at(0).account.frames_played, frames);
    EXPECT_EQ(reading_.proof, Proof::kSealed);
  }
}

TEST_F(AsRunTest, ARestoreOntoAnOldDiskLosesNeitherTheBackupsEntriesNorTheDisks) {
  for (const bool starts_first : {false, true}) {
    fs::remove_all(root_);
    AsRunFiles running(root_ / "STATE/as-run", key_);
    running.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
    copy("STATE/as-run", "snapshot");
    running.append(std::vector{entry("lima", kGapEntry, 2s, 4s)});
    write("STATE/as-run", std::vector{entry("lima", kPlayedEntry, 4s, 6s)});
    back_up();
    fs::remove_all(root_ / "STATE/as-run");
    copy("snapshot", "STATE/as-run");
    if (!starts_first) restore();
    write("STATE/as-run", std::vector{entry("lima", kPlayedEntry, 6s, 8s)});
    if (starts_first) restore();
    const Account account = report(0s, 1h, {"STATE/as-run"}).at(0).account;
    EXPECT_EQ(account.frames_played, 300U);
    EXPECT_EQ(account.frames_missed, 100U);
    EXPECT_EQ(reading_.proof, Proof::kSealed) << testing::PrintToString(reading_.remarks);
  }
}

TEST_F(AsRunTest, ARestoredBackupIsCheckedLikeTheRestAndMaySimplyBeOlder) {
  AsRunFiles running(root_ / "one", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  copy("one", "one/backup", ".jsonl");
  running.append(std::vector{entry("lima", kGapEntry, 2s, 4s)});
  copy("one", "one/backup", ".seal");
  EXPECT_EQ(proof(), Proof::kSealed) << "the file that was copied halfway is here whole";
  const NodeEntry forged = entry("lima", kPlayedEntry, 2s, 4s);
  std::ofstream(root_ / "one/backup/2027-06-14.v1.jsonl") << as_run_line(forged) << '\n';
  EXPECT_EQ(total(0s, 1h).frames_missed, 100U);
  trust_.node = key_.certificate;
  AsRunFiles(root_ / "one/other", key_of("lima", Role::kEdge, 0s)).append(std::vector{forged});
  EXPECT_EQ(proof(), Proof::kEdited);
}

TEST_F(AsRunTest, ASourceRecallsForOthersOnlyWhatItWroteItself) {
  const auto numbers = [this](std::uint64_t bytes) {
    std::vector<std::uint64_t> all;
    for (const NodeEntry& named : AsRunFiles(root_ / "one", key_).recall("final", bytes))
      all.push_back(named.number);
    return all;
  };
  std::vector entries{entry("lima", kPlayedEntry, 0s, 2s), entry("lima", kPlayedEntry, 2s, 4s),
                      entry("lima", kGapEntry, 4s, 6s)};
  entries[1].feed = "other";
  write("one", entries);
  AsRunFiles(root_ / "one/stranger", key_of("spare", Role::kSource, 0s))
      .append(std::vector{entry("lima", kPlayedEntry, 4s, 6s)});
  EXPECT_THAT(numbers(1'000'000), testing::ElementsAre(0, 2));
  EXPECT_THAT(numbers(250), testing::ElementsAre(2));
  fs::remove_all(root_ / "one/stranger");
  std::fstream(file_of("one", "2027-06-14.1")) << ' ';
  EXPECT_THAT(numbers(1'000'000), testing::IsEmpty());
}

TEST_F(AsRunTest, AnEdgeThatRestartsRecallsWhatNoSourceHadStored) {
  const Credentials lima = key_of("lima", Role::kEdge, 0s);
  std::vector entries = match();
  entries.resize(4);
  AsRunFiles before(root_ / "one", lima);
  before.append(std::span(entries).first(2));
  before.note_undelivered({{"final", "lima", 0, 1}, {"final", "lima", 9, 0}});
  before.append(std::span(entries).subspan(2));
  const auto lists = AsRunFiles(root_ / "one", lima).recall_undelivered(1'000'000);
  const auto numbered = [](int number) { return testing::Field(&NodeEntry::number, number); };
  using testing::ElementsAre;
  EXPECT_THAT(lists, ElementsAre(ElementsAre(numbered(1), numbered(2), numbered(3))));
}

TEST_F(AsRunTest, ARecordIsSealedThoughItsNodeBeginsAFileWhileItIsRead) {
  write("one", match());
  const auto restart = [this, is_first = true](const NodeEntry&, bool) mutable {
    if (std::exchange(is_first, false)) write("one", match());
  };
  EXPECT_EQ(read_entries(root_ / "one", kStart, kStart + 1h, trust_, restart).proof,
            Proof::kSealed);
}

TEST_F(AsRunTest, ANewDaysFileThatFailsDoesNotSwellTheLastDays) {
  AsRunFiles files(root_ / "one", key_);
  files.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  const fs::path first_day = file_of("one", "2027-06-14.1");
  const std::uint64_t size = size_of(first_day);
  fs::create_directories(root_ / "one/head.seal.new/in the way");
  EXPECT_THROW(files.append(match()), std::system_error);
  EXPECT_THROW(files.append(match()), std::system_error);
  EXPECT_EQ(size_of(first_day), size);
}

TEST_F(AsRunTest, AWriteThatFailsLeavesNoDraftOfASeal) {
  fs::create_directories(root_ / "one");
  const fs::path draft = root_ / "one/2027-06-14.1.v3.seal.new";
  fs::create_symlink("/dev/full", draft);
  EXPECT_THROW(write_seal(root_ / "one/2027-06-14.1.v3.jsonl", {}, key_), std::system_error);
  EXPECT_FALSE(fs::is_symlink(draft));
}

TEST_F(AsRunTest, ARestartJustAfterARenewalLetsNoFileBeRemovedUnseen) {
  AsRunFiles running(root_ / "one", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  key_ = key_of("main", Role::kSource, 1h);
  running.change_key(key_);
  running.append({});
  running.close();
  write("one", std::vector{entry("lima", kGapEntry, 2s, 4s)});
  ASSERT_EQ(proof(), Proof::kSealed);
  const fs::path newest = *as_run_files_in(root_ / "one").rbegin();
  ASSERT_TRUE(fs::remove(newest) && fs::remove(seal_path(newest)));
  EXPECT_EQ(proof(), Proof::kEdited);
}

TEST_F(AsRunTest, AnOlderCopyOverTheFileThatIsBeingWrittenDoesNotPassAsWhole) {
  AsRunFiles running(root_ / "one", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  copy("one", "saved");
  running.append(std::vector{entry("lima", kGapEntry, 2s, 4s)});
  copy("saved", "one");
  running.append(std::vector{entry("lima", kPlayedEntry, 4s, 6s)});
  EXPECT_EQ(total(0s, 1h).frames_played, 200U);
  EXPECT_EQ(reading_.proof, Proof::kUnchecked);
}

TEST_F(AsRunTest, ACopyOfARunningNodesFolderIsSealedAsFarAsItReaches) {
  AsRunFiles running(root_ / "live", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, -100s, -50s)});
  copy("live", "one", ".seal");
  copy("live", "two", ".jsonl");
  running.append(std::vector{entry("lima", kPlayedEntry, -50s, 0s)});
  copy("live", "one", ".jsonl");
  copy("live", "two", ".seal");
  EXPECT_EQ(total(-1h, 1h).frames_played, 5000U);
  EXPECT_EQ(reading_.proof, Proof::kSealed);
  EXPECT_EQ(report(-1h, 1h, {"two"}).at(0).account.frames_played, 2500U);
  EXPECT_EQ(reading_.proof, Proof::kUnchecked);
  EXPECT_THAT(reading_.remarks, testing::ElementsAre(HasSubstr("went on until")));
  // A node that starts with either as its record makes it no worse.
  for (const auto& [folder, proof] :
       {std::pair{"one", Proof::kSealed}, {"two", Proof::kUnchecked}}) {
    write(folder, std::vector{entry("lima", kPlayedEntry, 5s, 10s)});
    report(-1h, -80s, {folder});
    EXPECT_EQ(reading_.proof, proof) << "what a copy lacks may be late news of any time";
    report(1s, 1h, {folder});
    EXPECT_EQ(reading_.proof, Proof::kSealed) << folder;
  }
  running.close();
  copy("live", "two", ".seal");
  report(-1h, 1h, {"two"});
  EXPECT_EQ(reading_.proof, Proof::kEdited) << "a finished file cannot be caught halfway";
}

TEST_F(AsRunTest, AnotherNodesFileIsNoPartOfANodesRecord) {
  write("one", match());
  AsRunFiles(root_ / "two", key_of("lima", Role::kEdge, 0h))
      .append(std::vector{entry("lima", kPlayedEntry, 19s, 21s)});
  copy("two", "one");
  EXPECT_EQ(proof(), Proof::kSealed) << "a folder may gather several nodes' files";
  trust_.node = key_.certificate;
  write("one", match());
  EXPECT_EQ(proof(), Proof::kEdited);
  key_ = key_of("main", Role::kSource, 1h);
  write("one", match());
  EXPECT_EQ(proof(), Proof::kEdited) << "nor does a renewal make it one";
}

TEST_F(AsRunTest, TheFileThatFollowsARenewalCannotBeRemovedUnseen) {
  AsRunFiles running(root_ / "one", key_);
  running.append(std::vector{entry("lima", kPlayedEntry, 0s, 2s)});
  running.change_key(key_of("main", Role::kSource, 1h));
  running.append(std::vector{entry("lima", kGapEntry, 2s, 4s)});
  ASSERT_EQ(proof(), Proof::kSealed);
  const fs::path newest = file_of("one", "2027-06-14.2");
  ASSERT_TRUE(fs::remove(newest) && fs::remove(seal_path(newest)));
  EXPECT_EQ(proof(), Proof::kEdited);
}

TEST_F(AsRunTest, AnUnsealedFileNeverSpeaksForATimeThatIsSealed) {
  write("one", match());
  std::ofstream(root_ / "one/2027-06-14.v1.jsonl")
      << as_run_line(entry("lima", kPlayedEntry, -100s, -90s)) << '\n';
  EXPECT_EQ(total(0s, 1h).frames_played, 1400U);
  EXPECT_EQ(reading_.proof, Proof::kSealed) << "a match before the upgrade is outside the span";
  std::ofstream(root_ / "one/2027-06-14.v1.jsonl", std::ios::app)
      << as_run_line(entry("lima", kPlayedEntry, 19s, 21s)) << '\n';
  EXPECT_EQ(total(-1h, 1h).frames_played, 1900U);
  EXPECT_EQ(total(-1h, 1h).frames_missed, 100U);
  EXPECT_EQ(reading_.proof, Proof::kUnsealed);
}

TEST_F(AsRunTest, ARevokedKeysSealCountsOnlyForWhatItsSuccessorFound) {
  const Credentials stolen = key_;
  {
    AsRunWriter writer(root_ / "one", stolen);
    writer.add(entry("lima", kPlayedEntry, 0s, 2s));
    while (writer.stored() == 0) std::this_thread::sleep_for(20ms);
    writer.change_key(key_ = key_of("main", Role::kSource, 1h));
    writer.add(entry("lima", kGapEntry, 2s, 4s));
  }
  trust_.revoked["main"] = stolen.certificate.issued;
  EXPECT_EQ(proof(), Proof::kSealed);
  EXPECT_EQ(read_seal(file_of("one", "2027-06-14.2")).value().signer, key_.certificate);

  copy("one", "thief");
  AsRunFiles(root_ / "thief", stolen)
      .append(
          std::vector{entry("lima", kPlayedEntry, 2s, 4s), entry("lima", kPlayedEntry, 8s, 9s)});
  copy("thief", "one");
  for (const Duration issued : {1h, 2h}) {
    key_ = key_of("main", Role::kSource, issued);
    write("one", std::vector{entry("lima", kPlayedEntry, 10s, 11s)});
    EXPECT_EQ(total(0s, 1h).frames_missed, 100U);
    EXPECT_EQ(reading_.proof, Proof::kUnchecked);
  }
}

TEST_F(AsRunTest, ARevokedKeyWithNoSuccessorKeepsItsFiguresAndSaysSo) {
  write("one", std::vector{entry("lima", kGapEntry, 2s, 4s)});
  trust_.revoked["main"] = key_.certificate.issued;
  EXPECT_EQ(total(0s, 1h).frames_missed, 100U);
  EXPECT_EQ(reading_.proof, Proof::kSealedByRevokedKey);
}

TEST_F(AsRunTest, ANewAdmittingKeyMakesNoEditOfWhatWasSealedUnderTheOldOne) {
  write("one", std::vector{entry("lima", kPlayedEntry, 0s, 5s)});
  const PublicKey old_authority = key_.authority;
  authority_ = {"final", digest_of(bytes_of("new"))};
  key_ = key_of("main", Role::kSource, 1h);
  trust_ = {{key_.authority}, key_.certificate};
  write("one", std::vector{entry("lima", kPlayedEntry, 10s, 15s)});
  report(8s, 1h);
  EXPECT_EQ(reading_.proof, Proof::kSealed);
  EXPECT_EQ(proof(), Proof::kUnchecked);
  trust_.authorities.insert(old_authority);
  EXPECT_EQ(proof(), Proof::kSealed);
}

// testdata/record-v1 holds a source's record and its two reports, as release 0.1 made them. One
// edge was frozen for a while, and the other killed and started again.
TEST_F(AsRunTest, ARecordOfTheFirstReleaseGivesTheFiguresThatItGaveThen) {
  const fs::path folder = LOCKSTEP_SOURCE_DIR "/src/app/record/testdata/record-v1";
  AsRun as_run(UtcTime{}, kStart);
  const AsRunReading reading =
      read_entries(folder, UtcTime{}, kStart, {},
                   [&](const NodeEntry& named, bool own) { as_run.add(named, own); });
  EXPECT_THAT(reading.remarks, testing::IsEmpty());
  const Report report{as_run.sites(kStart), reading};
  for (const auto& [name, text] :
       {std::pair{"sites.csv", sites_csv(report)}, {"gaps.csv", gaps_csv(report)}}) {
    std::ifstream then(folder / name);
    std::string expected;
    for (std::string line; std::getline(then, line);) {
      expected += line + (expected.empty() ? ",feed,record\n" : ",,unsealed\n");
    }
    EXPECT_EQ(as_of_old(text), expected);
  }
}

// testdata/record-v2 holds a source's sealed record and its three reports, as the first version
// with seals made them. Two sites have two hosts each. Hosts were frozen, cut off and killed, and
// the input paused.
TEST_F(AsRunTest, AnEarlierSealedRecordGivesTheFiguresThatItGaveThen) {
  const fs::path folder = LOCKSTEP_SOURCE_DIR "/src/app/record/testdata/record-v2";
  const PublicKey authority = read_seal(folder / "2027-01-06.1.v2.jsonl").value().authority;
  AsRun as_run(UtcTime{}, kStart);
  const AsRunReading reading =
      read_entries(folder, UtcTime{}, kStart, {{authority}},
                   [&](const NodeEntry& named, bool own) { as_run.add(named, own); });
  const Report report{as_run.sites(kStart), reading};
  EXPECT_EQ(reading.proof, Proof::kSealed);
  for (const auto& [name, text] : {std::pair{"sites.csv", sites_csv(report)},
                                   {"gaps.csv", gaps_csv(report)},
                                   {"outputs.csv", outputs_csv(report)}}) {
    EXPECT_EQ(as_of_old(text),
              (std::ostringstream() << std::ifstream(folder / name).rdbuf()).str());
  }
}

TEST_F(AsRunTest, ANodeGoesOnBesideTheRecordsOfEarlierReleases) {
  const fs::path stored = LOCKSTEP_SOURCE_DIR "/src/app/record/testdata";
  fs::create_directories(root_ / "one");
  for (const char* release : {"record-v1", "record-v2"}) {
    fs::copy(stored / release, root_ / "one",
             fs::copy_options::recursive | fs::copy_options::skip_existing);
  }
  trust_.authorities.insert(read_seal(root_ / "one/2027-01-06.1.v2.jsonl").value().authority);
  const Duration day = *parse_utc("2027-01-06") - kStart;
  const std::string before = sites_csv({report(day - 24h, day + 24h)});
  write("one", std::vector{entry("lima", "note", day + 1s, day + 1s)});
  trust_.node = key_.certificate;
  std::vector<SiteReport> sites = report(day - 24h, day + 24h);
  std::erase_if(sites,
                [](const SiteReport& site) { return site.feed == "final" && site.site == "lima"; });
  EXPECT_EQ(sites_csv({sites}), before);
  EXPECT_THAT(reading_.remarks, testing::IsEmpty());
  report(day, day + 24h);
  EXPECT_EQ(reading_.proof, Proof::kSealed);
}

TEST_F(AsRunTest, OldRecordsOfTwoFeedsAreRefusedAndThoseOfOneAreMerged) {
  const auto merges = [&](Epoch other_epoch) {
    for (const auto& [folder, epoch] : {std::pair{"one", Epoch{7}}, {"two", other_epoch}}) {
      NodeEntry named = entry("lima", kPlayedEntry, 0s, 10s);
      named.feed = "";
      named.number = 0;
      named.entry.epoch = epoch;
      fs::create_directories(root_ / folder);
      std::ofstream(root_ / folder / "2027-06-14.v1.jsonl") << as_run_line(named) << '\n';
    }
    CLI::App app;
    add_report_command(app);
    app.parse(fmt::format("report {0}/one {0}/two", root_.string()));
  };
  EXPECT_NO_THROW(merges(7));
  EXPECT_THAT([&] { merges(8); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("different feeds")));
}

TEST_F(AsRunTest, ARecordAloneGivesAMatchAsItWasLastExtended) {
  std::vector entries = match();
  for (const Duration until : {30s, 10s}) {
    Entry& told = entries.emplace_back(claim(kMatchEntry, 0s, "semi")).entry;
    told.to = kStart + until;
    told.issued = kStart + until / 2;
  }
  write("one", entries);
  const auto report_of = [&](std::string_view name) {
    CLI::App app;
    add_report_command(app);
    testing::internal::CaptureStdout();
    const std::shared_ptr<void> guard(
        nullptr, [&](auto) { printed_ = testing::internal::GetCapturedStdout(); });
    app.parse(fmt::format("report {}/one --match {}", root_.string(), name));
  };
  report_of("semi");
  EXPECT_THAT(printed_, HasSubstr(",final,unchecked,93.333,28.000,0.000,2.000,0.000,0.000,0.000,0."
                                  "000,0.000,0.000,0,,0.000,0\n"));
  EXPECT_THAT([&] { report_of("other"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("it has semi")));
  NodeEntry forged = claim(kMatchEntry, 0s, "semi");
  forged.entry.to = forged.entry.issued = kStart + 19s;
  std::ofstream(root_ / "one/2027-01-01.v1.jsonl") << as_run_line(forged) << '\n';
  EXPECT_THAT([&] { report_of("semi"); },
              testing::ThrowsMessage<std::runtime_error>(HasSubstr("cannot be trusted")));
}

TEST_F(AsRunTest, AMatchOnRecordHasBegunWhateverThisMachinesDate) {
  std::vector entries = match();
  entries.push_back(entry("main", kOnAirEntry, 30s, 60s));
  entries.emplace_back(claim(kMatchEntry, 0s, "semi")).entry.to += 30s;
  const auto ahead = std::chrono::ceil<std::chrono::days>(utc_now() + 1h - kStart);
  for (NodeEntry& named : entries) {
    named.entry.from += ahead;
    named.entry.to += ahead;
  }
  write("one", entries);
  CLI::App app;
  add_report_command(app);
  testing::internal::CaptureStdout();
  EXPECT_NO_THROW(app.parse(fmt::format("report {}/one --all-matches --json", root_.string())));
  EXPECT_THAT(testing::internal::GetCapturedStdout(),
              testing::AllOf(HasSubstr(R"("match": "semi")"), HasSubstr(R"("site": "oslo")"),
                             testing::Not(HasSubstr("not over"))));
}

TEST_F(AsRunTest, TwoMatchesThatShareAFeedsTimeSaySo) {
  std::vector entries = match();
  entries.emplace_back(claim(kMatchEntry, 0s, "semi")).entry.to += 20s;
  entries.emplace_back(claim(kMatchEntry, 15s, "final")).entry.to += 15s;
  for (NodeEntry& named : entries) named.entry.issued = named.entry.from;
  write("one", entries);
  testing::internal::CaptureStdout();
  for (const char* option : {"--json", ""}) {
    CLI::App app;
    add_report_command(app);
    app.parse(fmt::format("report {}/one --all-matches {}", root_.string(), option));
  }
  EXPECT_THAT(testing::internal::GetCapturedStdout(),
              testing::AllOf(HasSubstr("is in the report of semi too"),
                             HasSubstr("is in the report of final too"),
                             HasSubstr(",played_means,match,unknown_seconds,holes\n")));
}

TEST_F(AsRunTest, AReadingSaysIfTheRecordHasLaterDays) {
  std::vector entries = match();
  entries.push_back(entry("main", kOnAirEntry, 100h, 100h + 5s));
  write("one", entries);
  report(0s, 1h);
  EXPECT_TRUE(reading_.is_cut_short);
  report(0s, 200h);
  EXPECT_FALSE(reading_.is_cut_short);
}

TEST_F(AsRunTest, ASourceOfNamedFeedsSealsToo) {
  key_ = authority_.admit_source("main", std::vector<std::string>{"semi"}, key_.secret, {}, kStart);
  write("one", match());
  EXPECT_EQ(proof(), Proof::kSealed);
}

TEST_F(AsRunTest, ADeadSiteIsAbsentFromAPauseInTheInputButNotFromTheSilenceAtTheEnd) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 5s), entry("main", kOnAirEntry, 5s, 8s),
                      entry("main", kOnAirEntry, 8s, 10s), entry("main", kOnAirEntry, 10s, 19s),
                      entry("lima", kPlayedEntry, 0s, 5s)};
  entries[1].entry.kind = entries[3].entry.kind = kNoInputEntry;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 5s);
}

TEST_F(AsRunTest, HalfALineInARecordOfTheFirstReleaseCostsOnlyItself) {
  fs::create_directories(root_ / "one");
  std::ofstream(root_ / "one/2027-06-14.v1.jsonl")
      << as_run_line(entry("lima", kPlayedEntry, 0s, 5s)) << "\n{\"site\":\"li\n"
      << as_run_line(entry("lima", kPlayedEntry, 5s, 10s)) << '\n';
  EXPECT_EQ(total(0s, 10s).frames_played, 500U);
}

TEST_F(AsRunTest, KeepsTwoFeedsApart) {
  std::vector entries{entry("lima", kPlayedEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 4s)};
  entries[1].feed = "semi";
  write("one", entries);
  EXPECT_THAT(as_of_old(sites_csv({report(0s, 10s)})),
              testing::ContainsRegex("\nlima,500,[^\n]*,final,sealed\nlima,200,[^\n]*,semi,"));
}

TEST_F(AsRunTest, ASiteMissesOnlyWhatBothHostsMissedAndAnOutputWhatItDidNotTake) {
  std::vector entries{entry("a", kPlayedEntry, 0s, 2s),  entry("a", kGapEntry, 2s, 5s),
                      entry("a", kPlayedEntry, 5s, 10s), entry("b", kPlayedEntry, 1s, 4s),
                      entry("b", kGapEntry, 4s, 7s),     entry("a", kPlayedEntry, 0s, 2s),
                      entry("a", kGapEntry, 5s, 10s)};
  for (NodeEntry& named : entries) named.site = "lima";
  entries[5].entry.output = entries[6].entry.output = "srt://decoder";
  entries.push_back(entry("main", kOnAirEntry, 0s, 10s));
  write("one", entries);
  EXPECT_THAT(sites_csv({report(0s, 10s)}), HasSubstr("\nlima,450,50,1,1.000,0.000,"));
  EXPECT_THAT(outputs_csv({report(0s, 10s)}),
              testing::AllOf(HasSubstr("\nlima,a,,350,150,1,3.000,0.000,"),
                             HasSubstr("\nlima,a,srt://decoder,100,400,1,8.000,0.000,"),
                             HasSubstr("\nlima,b,,150,150,1,3.000,4.000,")));
}

TEST_F(AsRunTest, TwinsThatChangeSourceAtDifferentFramesCountEachOnceWhateverTheDates) {
  for (const Duration date_step :
       std::vector<Duration>{0s, 15ms, -15ms, 300ms, -300ms, 500h, -500h}) {
    std::vector entries{entry("a", kPlayedEntry, 0s, 4s), entry("b", kPlayedEntry, 0s, 5s),
                        entry("a", kGapEntry, 4s, 4500ms), entry("a", kPlayedEntry, 4500ms, 10s),
                        entry("b", kPlayedEntry, 5s, 10s)};
    for (NodeEntry& named : std::span(entries).subspan(2)) {
      named.entry.epoch = 1;
      step_date(named, date_step);
    }
    for (NodeEntry& named : entries) named.site = "lima";
    entries.push_back(entry("main", kOnAirEntry, 0s, 5s));
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(-600h, 600h).unrecorded, 0s);
    EXPECT_EQ(total(-600h, 600h).frames_played, 500U);
    EXPECT_EQ(total(-600h, 600h).frames_missed, 0U);
  }
}

TEST_F(AsRunTest, TimeOnAirCountsOnceWhateverTheLeadersDates) {
  for (const Duration date_step : std::vector<Duration>{2s, -2s, 500h, -500h}) {
    // Both lead from 8 to 12 s, and "oslo" dies at 5 s.
    std::vector entries{entry("main", kOnAirEntry, 0s, 12s), entry("lima", kPlayedEntry, 0s, 11s),
                        entry("oslo", kPlayedEntry, 0s, 5s), entry("backup", kOnAirEntry, 8s, 20s),
                        entry("lima", kGapEntry, 11s, 12s),  entry("lima", kPlayedEntry, 12s, 20s)};
    for (NodeEntry& named : std::span(entries).subspan(3)) step_date(named, date_step);
    fs::remove_all(root_);
    write("one", entries);
    const std::vector<SiteReport> sites = report(-600h, 600h);
    EXPECT_EQ(sites.at(0).account.unrecorded, 0s);
    EXPECT_EQ(sites.at(0).account.gaps.at(0).span.from, kStart + 11s + date_step);
    EXPECT_EQ(sites.at(1).account.unrecorded, 15s);
  }
}

TEST_F(AsRunTest, FrameNumbersShowTimeOnAirOfWhichEveryRecordIsLost) {
  // The numbers that were used between 10 s and 25 s, and the time that they show.
  const std::map<FrameNumber, Duration> cases{{0, 0s}, {200, 4s}, {750, 15s}, {1ULL << 62U, 15s}};
  for (const auto& [numbers, on_air] : cases) {
    for (const std::uint32_t later_timeline : {1U, 2U}) {
      NodeEntry before = entry("lima", kPlayedEntry, 0s, 10s);
      NodeEntry after = entry("lima", kPlayedEntry, 25s, 30s);
      NodeEntry source = entry("main", kOnAirEntry, 25s, 30s);
      before.entry.dating.timeline = 1;
      after.entry.epoch = 2;
      after.entry.first = before.entry.last + 1 + numbers;
      after.entry.last = after.entry.first + after.entry.frames - 1;
      for (NodeEntry* later : {&after, &source}) {
        later->entry.dating.timeline = later_timeline;
        step_date(*later, -48h);
      }
      AsRun as_run(kStart - 100h, kStart + 100h);
      for (const NodeEntry& named : {after, source, before}) as_run.add(named);
      const Account account = as_run.sites(now_).at(0).account;
      EXPECT_EQ(account.frames_played, 750U);
      EXPECT_EQ(account.unrecorded, later_timeline == 1 ? on_air : 0s) << numbers;
    }
  }
}

TEST_F(AsRunTest, TwoMatchesWhoseFeedTimesAreAlikeStayApart) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                      entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 4s)};
  for (NodeEntry& named : std::span(entries).subspan(2)) {
    step_date(named, -24h);
    named.entry.dating.timeline = named.boot = 2;
  }
  write("one", entries);
  EXPECT_EQ(total(-48h, 1h).frames_played, 700U);
  EXPECT_EQ(total(-48h, 1h).unrecorded, 6s);
}

TEST_F(AsRunTest, ADateThatIsPutRightAtARestartOfAllNodesTakesNothingFromTheSums) {
  for (const Duration fast_by : {0s, 6s, 15s, 22s, 30s}) {
    std::vector entries{entry("main", kOnAirEntry, 0s, 20s), entry("lima", kPlayedEntry, 0s, 20s),
                        entry("oslo", kPlayedEntry, 0s, 5s), entry("main", kOnAirEntry, 22s, 40s),
                        entry("lima", kGapEntry, 22s, 23s),  entry("lima", kPlayedEntry, 23s, 40s)};
    AsRun as_run(kStart - 1h, kStart + 1h);
    for (size_t index = 0; index < entries.size(); ++index) {
      NodeEntry& named = entries[index];
      named.entry.epoch = named.entry.dating.timeline = named.boot = index < 3 ? 1 : 2;
      if (index < 3) step_date(named, fast_by);
      as_run.add(named, named.role == Role::kSource);
    }
    const std::vector<SiteReport> sites = as_run.sites(now_);
    EXPECT_EQ(sites.at(0).account.frames_played, 1850U) << to_seconds(fast_by);
    EXPECT_EQ(sites.at(0).account.unrecorded, 0s);
    EXPECT_EQ(sites.at(0).account.gaps.at(0).span.from, kStart + 22s);
    EXPECT_EQ(sites.at(1).account.unrecorded, 33s);
  }
}

TEST_F(AsRunTest, AnEdgesBeliefThatThereIsNoInputExcusesNobodyWhileASourceIsOnAir) {
  // The input stops from 10 s to 20 s. "lima" is cut off before that, and "oslo" during it.
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s),   entry("main", kOnAirEntry, 10s, 20s),
                      entry("main", kOnAirEntry, 20s, 40s),  entry("lima", kPlayedEntry, 0s, 5s),
                      entry("lima", kStalledEntry, 5s, 40s), entry("oslo", kPlayedEntry, 0s, 10s),
                      entry("oslo", kStalledEntry, 10s, 40s)};
  entries[1].entry.kind = kNoInputEntry;
  entries[4].entry.timed = entries[6].entry.timed = true;
  entries[6].entry.frames = 0;
  for (const Cause cause : {Cause::kNoInput, Cause::kCutOff}) {
    entries[6].entry.subject = to_string(cause);
    for (const Duration from : {0s, 25s}) {
      AsRun as_run(kStart + from, kStart + 1h);
      for (const NodeEntry& named : entries) as_run.add(named);
      const std::vector<SiteReport> sites = as_run.sites(now_);
      EXPECT_EQ(sites.at(0).account.frames_missed, from == 0s ? 1250U : 750U);
      EXPECT_EQ(sites.at(1).account.unrecorded, from == 0s ? 20s : 15s);
    }
  }
}

TEST_F(AsRunTest, ALeaderWithoutInputExcusesNothingWhileAnotherIsOnAir) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 18s), entry("backup", kOnAirEntry, 10s, 19s),
                      entry("lima", kPlayedEntry, 0s, 10s), entry("lima", kStalledEntry, 10s, 19s)};
  entries[1].entry.kind = kNoInputEntry;
  entries[3].entry.frames = 0;
  entries[3].entry.timed = true;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 8s);
}

TEST_F(AsRunTest, WhatAKilledHostMayHavePlayedIsNotMissedByItsSite) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 30s), entry("a", kPlayedEntry, 0s, 10s),
                      entry("b", kGapEntry, 0s, 30s)};
  for (NodeEntry& named : entries) named.site = "lima";
  entries[1].entry.untold = 11s;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).frames_missed, 450U);
  EXPECT_EQ(total(0s, 1h).unrecorded, 11s);
  EXPECT_EQ(total(15s, 1h).unrecorded, 6s);

  // The leader had heard more, and then the host is back.
  entries = {entry("a", kPlayedEntry, 10s, 16s), entry("a", kPlayedEntry, 25s, 30s)};
  entries[0].entry.untold = 2s;
  for (NodeEntry& named : entries) {
    named.site = "lima";
    named.boot = named.number;
  }
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).frames_missed, 350U);
  EXPECT_EQ(total(0s, 1h).unrecorded, 2s);
}

TEST_F(AsRunTest, AStallsGuessCountsOnlyUntilItsGapIsKnown) {
  std::vector entries{entry("lima", kPlayedEntry, 0s, 2s), entry("lima", kStalledEntry, 2s, 12s),
                      entry("main", kOnAirEntry, 5s, 8s)};
  entries[1].entry.timed = true;
  entries[2].entry.kind = kNoInputEntry;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).frames_missed, 350U);
  EXPECT_EQ(total(0s, 1h).spoiled, 10s);
  write("one",
        std::vector{entry("lima", kGapEntry, 10s, 12s), entry("lima", kPlayedEntry, 12s, 19s)});
  EXPECT_EQ(total(0s, 1h).frames_missed, 100U);
  EXPECT_EQ(total(0s, 1h).spoiled, 10s);
}

TEST_F(AsRunTest, ATwinWithNoEntriesWasDownUnlessTheSourcesHaveLostTheirsToo) {
  std::vector entries{entry("a", kPlayedEntry, 0s, 2s),   entry("a", kGapEntry, 2s, 4s),
                      entry("a", kPlayedEntry, 4s, 12s),  entry("a", kGapEntry, 12s, 13s),
                      entry("b", kPlayedEntry, 13s, 15s), entry("main", kOnAirEntry, 10s, 15s)};
  for (NodeEntry& named : entries) named.site = "lima";
  write("one", entries);
  AsRunFiles(root_ / "two",
             authority_.admit("oslo", Role::kEdge, digest_of(bytes_of("3")), {}, kStart + 24h))
      .append(std::vector{entry("oslo", kPlayedEntry, 0s, 15s)});
  const Account site = report(0s, 1h, {"one", "two"}).at(0).account;
  EXPECT_EQ(site.frames_missed, 50U);
  EXPECT_EQ(site.unrecorded, 2s);
}

TEST_F(AsRunTest, AHostThatLearnsOfItsSiteLateIsNoSiteOfItsOwn) {
  std::vector entries{entry("a", "parent", 0s, 0s), entry("a", kPlayedEntry, 1s, 5s)};
  entries[1].site = "lima";
  write("one", entries);
  EXPECT_THAT(report(0s, 1h), testing::ElementsAre(testing::Field(&SiteReport::site, "lima")));
}

TEST_F(AsRunTest, NumbersLeftForATimeWithNoInputAreMissedOnlyIfThePicturesWereLost) {
  for (const auto& [cause, missed] :
       {std::pair{Cause::kSourceChanged, 50U}, {Cause::kDamaged, 250U}}) {
    std::vector entries{entry("lima", kGapEntry, 0s, 5s), entry("main", kOnAirEntry, 1s, 5s)};
    entries[0].entry.subject = to_string(cause);
    entries[1].entry.kind = kNoInputEntry;
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(0s, 1h).frames_missed, missed);
  }
}

TEST_F(AsRunTest, ASiteIsNotTakenForNewBecauseTheSourcesHaveLostTheirRecords) {
  AsRun as_run(kStart, kStart + 1h);
  for (const NodeEntry& named :
       {claim(kOwedEntry, 30s, "lima", "lima"), entry("main", kOnAirEntry, 30s, 40s),
        entry("lima", kPlayedEntry, 30s, 40s), entry("oslo", kPlayedEntry, 0s, 40s)}) {
    as_run.add(named);
  }
  const std::vector<SiteReport> sites = as_run.sites(now_);
  EXPECT_EQ(sites.at(0).account.unrecorded, 30s);
  EXPECT_EQ(as_run.remarks(sites).size(), 1U);
}

TEST_F(AsRunTest, TwinsWhoseNewSourceNumbersAheadAreMatchedByDate) {
  std::vector entries{entry("a", kPlayedEntry, 0s, 4s), entry("b", kPlayedEntry, 0s, 5s),
                      entry("a", kPlayedEntry, 4s, 10s), entry("b", kPlayedEntry, 5s, 10s)};
  for (NodeEntry& named : std::span(entries).subspan(2)) {
    named.entry.epoch = 1;
    named.entry.first += 10;
    named.entry.last += 10;
  }
  for (NodeEntry& named : entries) named.site = "lima";
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).frames_played, 500U);
}

TEST_F(AsRunTest, BlamesNoSiteForTimeOffAirOrWithoutARight) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("main", kOnAirEntry, 10s, 15s),
                      entry("main", kOnAirEntry, 6s, 6s), entry("lima", kGapEntry, 0s, 15s),
                      entry("oslo", kPlayedEntry, 0s, 5s)};
  entries[1].entry.kind = kOffAirEntry;
  entries[2].entry.kind = kExcludedEntry;
  entries[2].entry.subject = "oslo";
  entries[3].entry.timed = true;
  write("one", entries);
  EXPECT_EQ(total(0s, 15s).frames_missed, 500U);
  EXPECT_EQ(report(0s, 15s).at(1).account.unrecorded, 0s);
}

TEST_F(AsRunTest, OneEdgesClaimsMakeNoOtherLookAbsent) {
  write("one", std::vector{entry("main", kOnAirEntry, 0s, 5s), entry("lima", kPlayedEntry, 0s, 5s),
                           entry("oslo", kPlayedEntry, 0s, 19s)});
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s);
}

TEST_F(AsRunTest, ASiteIsOwedNothingBeforeItExistsAndHasARowIfItNeverCame) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 60s), entry("lima", kPlayedEntry, 33s, 60s)};
  for (const auto& [site, from] : {std::pair{"lima", 30s}, {"oslo", 0s}}) {
    entries.push_back(claim(kOwedEntry, from, site, site));
  }
  write("one", entries);
  const std::vector<SiteReport> sites = report(0s, 1h);
  ASSERT_EQ(sites.size(), 2U);
  EXPECT_EQ(sites[0].account.unrecorded, 0s);
  EXPECT_EQ(sites[0].account.joining, 3s);
  EXPECT_EQ(sites[1].account.unrecorded, 50s);
  EXPECT_EQ(sites[1].account.joining, 10s);
}

TEST_F(AsRunTest, ASiteThatWasOwedTheFeedBeforeTheRecordBeginsHasNoTimeToJoin) {
  std::vector entries{entry("main", kOnAirEntry, 20s, 50s), claim(kOwedEntry, 21s, "lima", "lima"),
                      entry("lima", kPlayedEntry, 40s, 50s)};
  entries[1].entry.is_repeated = true;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 20s);
}

TEST_F(AsRunTest, AHostIsOwedTheFeedAtOneSiteAtATime) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 90s), claim(kOwedEntry, 0s, "rome", "rome"),
                      entry("rome", kPlayedEntry, 0s, 30s), claim(kOwedEntry, 30s, "rome", "italy"),
                      entry("rome", kPlayedEntry, 30s, 70s)};
  entries[4].site = "italy";
  write("one", entries);
  const std::vector<SiteReport> sites = report(0s, 1h);
  EXPECT_EQ(sites.at(0).account.unrecorded, 20s);
  EXPECT_EQ(sites.at(1).account.unrecorded, 0s);
}

TEST_F(AsRunTest, ASiteDoesNotLackWhatItsHostPlayedUnderItsNextName) {
  std::vector entries{entry("main", kOnAirEntry, -20s, 20s),
                      claim(kOwedEntry, -20s, "host", "north"),
                      claim(kOwedEntry, 8s, "host", "nord"), entry("north", kPlayedEntry, -20s, 0s),
                      entry("nord", kPlayedEntry, 0s, 20s)};
  entries[3].node = entries[4].node = "host";
  write("one", entries);
  const std::vector<SiteReport> sites = report(-1h, 1h);
  ASSERT_EQ(sites.size(), 2U);
  // The frames that it played after the move were captured from 6.8 s on.
  EXPECT_EQ(sites[0].account.frames_played, 660U);
  EXPECT_EQ(sites[1].account.frames_played, 1340U);
  for (const SiteReport& site : sites) EXPECT_EQ(site.account.unrecorded, 0s);
}

TEST_F(AsRunTest, WhatAHostHandsInAfterItsMoveCountsForTheSiteThatItWasOf) {
  // A host that has been dropped goes by its own name.
  for (const char* label : {"rome", "box"}) {
    std::vector entries{entry("box", kPlayedEntry, 0s, 50s),   entry("box", kGapEntry, 50s, 52s),
                        entry("box", kPlayedEntry, 0s, 50s),   entry("box", kPlayedEntry, 52s, 59s),
                        claim(kOwedEntry, -1s, "box", "oslo"), claim(kExcludedEntry, 60s, "box"),
                        entry("main", kOnAirEntry, 0s, 90s)};
    entries[2].entry.output = "udp://decoder";
    AsRun as_run(kStart, kStart + 1h);
    for (NodeEntry& named : entries) {
      if (named.role == Role::kEdge) named.site = label;
      if (named.entry.kind == kExcludedEntry) step_date(named, -1min);
      as_run.add(named);
    }
    for (const SiteReport& site : as_run.sites(now_)) {
      const bool is_old = site.site == "oslo";
      EXPECT_NE(site.site, "box");
      EXPECT_EQ(site.account.frames_played, is_old ? 2850U : 0U) << site.site;
      EXPECT_EQ(site.account.frames_missed, is_old ? 100U : 0U) << site.site;
      EXPECT_EQ(site.hosts.at(0).outputs.size(), is_old ? 1U : 0U) << site.site;
    }
  }
}

TEST_F(AsRunTest, AnEntrysOwnSiteStandsWhereTheSourcesRecordIsLost) {
  std::vector entries{entry("box", kPlayedEntry, 5min, 6min), claim(kOwedEntry, 0s, "box", "oslo"),
                      entry("main", kOnAirEntry, 0s, 1min)};
  entries[0].site = "rome";
  write("one", entries);
  EXPECT_EQ(report(0s, 1h).at(1).account.frames_played, 3000U);
}

TEST_F(AsRunTest, ARollCallEndsTheDebtOfThoseWhomThePlanHasDroppedAndOfNoOther) {
  std::vector entries{claim(kOwedEntry, 0s, "dropped", "dropped"),
                      claim(kOwedEntry, 0s, "kept", "kept"),
                      claim(kOwedEntry, 30s, "kept", "kept"),
                      claim(kOwedEntry, 0s, "unplanned", "unplanned"),
                      claim(kRollCallEntry, 0s),
                      claim(kRollCallEntry, 30s),
                      entry("main", kOnAirEntry, 40s, 60s)};
  for (NodeEntry& named : std::span(entries).first(3)) named.entry.is_planned = true;
  write("one", entries);
  const std::vector<SiteReport> sites = report(0s, 1h);
  EXPECT_EQ(sites.at(0).account.unrecorded, 0s);
  EXPECT_EQ(sites.at(1).account.unrecorded, 20s);
  EXPECT_EQ(sites.at(2).account.unrecorded, 20s);
}

TEST_F(AsRunTest, ASiteIsNotOwedWhatWasStillToPlayWhenItsRightEnded) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 30s), entry("lima", kPlayedEntry, 0s, 12s),
                      claim(kOwedEntry, 0s, "lima", "lima"), claim(kExcludedEntry, 20s, "lima")};
  entries[3].entry.untold = 8s;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s);
}

TEST_F(AsRunTest, TheTimeInWhichASourceThatWasOnAirIsDownIsOwed) {
  for (const bool was_off_air : {false, true}) {
    std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                        claim(kOwedEntry, 0s, "lima", "lima"),
                        claim(kOwedEntry, 40s, "lima", "lima")};
    entries[0].entry.untold = was_off_air ? 0s : kEntryPeriod;
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(0s, 1h).unrecorded, was_off_air ? 0s : 30s);
    EXPECT_EQ(total(15s, 25s).unrecorded, was_off_air ? 0s : 10s);
  }
}

TEST_F(AsRunTest, TheTimeInWhichASourceWithoutInputIsAwayIsOwedIfTheFeedComesBack) {
  for (const bool comes_back : {false, true}) {
    std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                        entry("main", kOnAirEntry, 10s, 15s), entry("main", kOnAirEntry, 40s, 50s)};
    entries[2].entry.kind = kNoInputEntry;
    entries[2].entry.untold = kEntryPeriod;
    if (!comes_back) entries[3].entry.kind = kNoInputEntry;
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(0s, 1h).unrecorded, comes_back ? 40s : 0s);
  }
}

TEST_F(AsRunTest, WhatIsOwedInASpanGoesByWhatCameBeforeAndAfterItEvenOnAnotherDay) {
  const auto source = [&](std::string_view kind, Duration from, Duration to, Duration untold = {}) {
    NodeEntry named = entry("main", kOnAirEntry, from, to);
    named.entry.kind = kind;
    named.entry.untold = untold;
    return named;
  };
  NodeEntry unheard = entry("lima", kStalledEntry, 15s, 40s);
  unheard.entry.frames = 0;
  unheard.entry.timed = true;
  unheard.entry.subject = "no word from the source";
  const NodeEntry first = source(kOnAirEntry, 0s, 10s);
  const NodeEntry last = source(kOnAirEntry, 40s, 50s);
  const std::map<std::string, std::pair<std::vector<NodeEntry>, Duration>> stories{
      {"the input stops", {{first, source(kNoInputEntry, 10s, 40s), last}, 30s}},
      {"the source dies", {{source(kOnAirEntry, 0s, 10s, kEntryPeriod), last}, 30s}},
      {"both", {{first, source(kNoInputEntry, 10s, 15s, kEntryPeriod), last}, 30s}},
      {"the edge hears nobody", {{first, source(kNoInputEntry, 10s, 15s), unheard, last}, 30s}},
      {"only numbers tell", {{first, last}, 30s}},
      {"a break",
       {{first, source(kOffAirEntry, 10s, 15s), source(kRestedEntry, 15s, 40s), last}, 0s}}};
  for (auto [name, story] : stories) {
    SCOPED_TRACE(name);
    auto& [entries, unrecorded] = story;
    entries.push_back(entry("lima", kPlayedEntry, 0s, 10s));
    entries.push_back(entry("lima", kPlayedEntry, 40s, 50s));
    if (name != "only numbers tell") {
      entries.back().entry.first = 500;
      entries.back().entry.last = 999;
    }
    for (NodeEntry& named : entries) named.entry.dating.timeline = 1;
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(0s, 1h).unrecorded, unrecorded);
    Duration sum{};
    for (Duration from = 0s; from < 50s; from += 2s) sum += total(from, from + 2s).unrecorded;
    EXPECT_EQ(sum, unrecorded);
  }
}

TEST_F(AsRunTest, ASiteIsOwedAllThatWasDueBeforeTheDateAtWhichItsRightEnded) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 30s), entry("lima", kPlayedEntry, 0s, 10s),
                      claim(kOwedEntry, 0s, "lima", "lima"),
                      claim(kExcludedEntry, 21200ms, "lima")};
  entries[3].entry.to += 50ms;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 10s);
}

TEST_F(AsRunTest, ACutOffLeadersTimeOffAirExcusesNothingWhileAnotherIsOnAir) {
  std::vector entries{entry("spare", kOnAirEntry, 0s, 30s), entry("lima", kPlayedEntry, 0s, 10s),
                      entry("main", kOnAirEntry, 0s, 40s)};
  entries[2].entry.kind = kOffAirEntry;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 20s);
}

TEST_F(AsRunTest, OfTwoSourcesThatDisagreeTheOneThatEdgesFollowedIsRightInAnySpan) {
  for (const bool plays_on : {false, true}) {
    std::vector entries{entry("spare", kOnAirEntry, 0s, 60s), entry("main", kOnAirEntry, 0s, 10s),
                        entry("main", kOnAirEntry, 10s, 60s),
                        entry("lima", kPlayedEntry, 0s, plays_on ? 20s : 10s)};
    entries[2].entry.kind = kOffAirEntry;
    AsRun as_run(kStart + 30s, kStart + 50s);
    for (const NodeEntry& named : entries) as_run.add(named, false);
    EXPECT_EQ(as_run.sites(now_).at(0).account.unrecorded, plays_on ? 20s : 0s);
  }
}

TEST_F(AsRunTest, WhatASourceWorksOutFromAnOldBeaconGivesWayToWhatALeaderWatched) {
  std::vector entries{claim(kOwedEntry, -9s, "lima", "lima"),
                      claim(kExcludedEntry, -9s, "rome"),
                      entry("main", kOnAirEntry, -9s, 30s),
                      entry("lima", kPlayedEntry, -9s, 30s),
                      claim(kDueEntry, 0s),
                      claim(kOwedEntry, 0s, "rome", "rome")};
  entries[4].entry.to = entries[5].entry.to = kStart + 90s;
  entries[5].entry.timed = true;
  write("one", entries);
  for (const Duration from : {0s, 40s}) {
    for (const SiteReport& site : report(from, 1h)) {
      EXPECT_EQ(site.account.unrecorded + site.account.joining, 0s) << site.site;
    }
  }
}

TEST_F(AsRunTest, AnOutputIsOwedOnlyWhileItsHostHasIt) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 50s), entry("lima", kPlayedEntry, 0s, 30s),
                      entry("lima", kGapEntry, 30s, 40s), entry("lima", kPlayedEntry, 0s, 20s),
                      entry("lima", kPlayedEntry, 20s, 30s)};
  entries[3].entry.output = "old";
  entries[4].entry.output = "new";
  for (const Entry& list : {list_of_outputs(0s, {"old", "other"}), list_of_outputs(20s, {"new"})})
    entries.emplace_back(entry("lima", kPlayedEntry, 0s, 1s)).entry = list;
  write("one", entries);
  const auto outputs = report(0s, 1h).at(0).hosts.at(0).outputs;
  EXPECT_EQ(outputs.at("old").unrecorded, 0s);
  EXPECT_EQ(outputs.at("old").frames_missed, 0U);
  EXPECT_EQ(outputs.at("new").unrecorded, 10s) << "its host was down at the end";
  EXPECT_EQ(outputs.at("new").frames_missed, entries[2].entry.frames);
  EXPECT_EQ(report(25s, 1h).at(0).hosts.at(0).outputs.at("new").unrecorded, 10s);
}

TEST_F(AsRunTest, ASourcesClaimsAndItsTimeOnAirAreOneRunThoughTheirBootsDiffer) {
  std::vector entries{claim(kOwedEntry, -20s, "lima", "lima"), entry("main", kOnAirEntry, 0s, 10s),
                      claim(kExcludedEntry, 12s, "rome"), claim(kOwedEntry, 40s, "lima", "lima")};
  entries[1].entry.untold = kEntryPeriod;
  entries[1].boot = 1;
  entries[3].boot = 2;
  AsRun dead(kStart + 10s, kStart + 1h);
  for (const NodeEntry& named : entries) dead.add(named, false);
  EXPECT_EQ(dead.sites(now_).at(0).account.unrecorded, 30s);
  AsRun sound(kStart - 1h, kStart + 1h);
  for (const NodeEntry& named : {entries[0], entries[1], entry("lima", kPlayedEntry, 0s, 10s)})
    sound.add(named, false);
  EXPECT_TRUE(sound.remarks(sound.sites(now_)).empty());
}

TEST_F(AsRunTest, AnEdgeThatPlayedBeforeTheSpanIsNotJoiningInIt) {
  write("one",
        std::vector{claim(kOwedEntry, 0s, "lima", "lima"), entry("main", kOnAirEntry, 0s, 30s),
                    entry("lima", kPlayedEntry, 1s, 4s), entry("lima", kPlayedEntry, 14s, 30s)});
  EXPECT_EQ(total(5s, 1h).unrecorded, 9s);
}

TEST_F(AsRunTest, AListOfOutputsHoldsAtAnySiteAndGivesWayToAnOutputsOwnEntries) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 50s), entry("lima", kPlayedEntry, 0s, 30s),
                      entry("lima", kPlayedEntry, 20s, 30s), entry("lima", kPlayedEntry, 0s, 1s)};
  entries[2].entry.output = "new";
  entries[3].entry = list_of_outputs(0s, {"old"});
  entries[3].site = "peru";
  write("one", entries);
  EXPECT_EQ(report(0s, 1h).at(0).hosts.at(0).outputs.at("new").unrecorded, 20s);
}

TEST_F(AsRunTest, NoEdgeIsJoiningInAMatchThatHasNoSource) {
  std::vector entries{claim(kDueEntry, 0s), claim(kOwedEntry, -5s, "lima", "lima"),
                      entry("main", kOnAirEntry, 18s, 30s), entry("lima", kPlayedEntry, 18s, 30s)};
  entries[0].entry.to = entries[1].entry.to = kStart + 18s;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 18s);
  EXPECT_EQ(total(0s, 1h).joining, 0s);
}

TEST_F(AsRunTest, NothingIsOwedFromTheDropOfAFeedUntilItIsOpenedAgain) {
  std::vector entries{claim(kOwedEntry, 0s, "lima", "lima"),   entry("main", kOnAirEntry, 0s, 10s),
                      entry("lima", kPlayedEntry, 0s, 8800ms), claim(kDroppedEntry, 10s),
                      claim(kOwedEntry, 40s, "lima", "lima"),  entry("main", kOnAirEntry, 40s, 50s),
                      entry("lima", kPlayedEntry, 41s, 50s)};
  for (NodeEntry& named : entries) named.entry.dating.timeline = 1;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s);
  EXPECT_EQ(total(0s, 1h).joining, 1s);
}

TEST_F(AsRunTest, NorIfTheLeaderRepeatsThatASiteIsOwedInTheTurnInWhichItDropsTheFeed) {
  std::vector entries{claim(kOwedEntry, 0s, "lima", "lima"),
                      entry("main", kOnAirEntry, 0s, 10s),
                      entry("lima", kPlayedEntry, 0s, 8800ms),
                      claim(kOwedEntry, 10s, "lima", "lima"),
                      claim(kDroppedEntry, 10s),
                      claim(kExcludedEntry, 10s, "lima"),
                      claim(kOwedEntry, 40s, "lima", "lima"),
                      entry("main", kOnAirEntry, 40s, 50s),
                      entry("lima", kPlayedEntry, 41s, 50s)};
  for (NodeEntry& named : entries) named.entry.dating.timeline = 1;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s);
}

TEST_F(AsRunTest, ShortPausesInARowAreATimeWithNoInputAndNotUnrecorded) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 5s)};
  for (Duration at = 0s; at < 5s; at += 1s) {
    entries.push_back(entry("lima", kPlayedEntry, at, at + 100ms));
    Entry& pause = entries.emplace_back(entry("lima", kStalledEntry, at + 100ms, at + 1s)).entry;
    pause.subject = to_string(Cause::kNoInput);
    pause.frames = 0;
    pause.timed = true;
  }
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s);
  EXPECT_EQ(total(0s, 1h).without_input, 4500ms);
}

TEST_F(AsRunTest, AllOfAMatchIsOwedThoughNoSourceTellsOfIt) {
  AsRun as_run(kStart, kStart + 1min);
  for (const NodeEntry& named :
       {claim(kOwedEntry, -1min, "lima", "lima"), entry("main", kOnAirEntry, 12s, 40s),
        entry("lima", kPlayedEntry, 12s, 40s)}) {
    as_run.add(named);
  }
  as_run.expect_match("final");
  const std::vector<SiteReport> sites = as_run.sites(now_);
  EXPECT_EQ(sites.at(0).account.unrecorded, 32s);
  EXPECT_EQ(as_run.remarks(sites).size(), 2U);
}

TEST_F(AsRunTest, ARightThatBeganWhileNoSourceRanExcusesNoneOfTheMatch) {
  AsRun as_run(kStart, kStart + 1min);
  for (const NodeEntry& named :
       {claim(kExcludedEntry, -1min, "lima"), claim(kOwedEntry, 18s, "lima", "lima"),
        entry("main", kOnAirEntry, 18s, 60s), entry("lima", kPlayedEntry, 18s, 60s)}) {
    as_run.add(named);
  }
  as_run.expect_match("final");
  EXPECT_EQ(as_run.sites(now_).at(0).account.unrecorded, 18s);
}

TEST_F(AsRunTest, ASiteIsOwedJustWhatTheTableGaveItWhileTheSourceWasDown) {
  std::vector entries{claim(kExcludedEntry, 0s, "lima"), entry("main", kOnAirEntry, 0s, 10s),
                      claim(kOwedEntry, 30s, "lima", "lima"),
                      claim(kExcludedEntry, 61200ms, "lima")};
  entries[1].entry.untold = kEntryPeriod;
  entries[2].entry.to = entries[3].entry.to = kStart + 90s;
  write("one", entries);
  const Account account = total(0s, 1h);
  EXPECT_EQ(account.joining, 10s);
  EXPECT_EQ(account.unrecorded, 20s);
}

TEST_F(AsRunTest, AFrameThatATwinPlayedIsNotMissedHoweverItsGapIsDated) {
  std::vector entries{entry("a", kGapEntry, 0s, 4s), entry("b", kPlayedEntry, 0s, 1s),
                      entry("b", kPlayedEntry, 2s, 4s), entry("b", kGapEntry, 1s, 2s)};
  for (NodeEntry& named : entries) named.site = "lima";
  entries[0].entry.shift(15s);
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).frames_missed, 50U);
}

TEST_F(AsRunTest, ASourceBackWithAnOldDiskSaysWhatItDoesNotKnow) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                      entry("main", kOnAirEntry, 40s, 50s), entry("lima", kPlayedEntry, 40s, 50s)};
  AsRun as_run(kStart, kStart + 1h);
  for (NodeEntry& named : entries) {
    named.entry.dating.timeline = 1;
    as_run.add(named, named.role == Role::kSource);
  }
  const std::vector<SiteReport> sites = as_run.sites(now_);
  EXPECT_EQ(sites.at(0).account.unrecorded, 30s);
  EXPECT_THAT(as_run.remarks(sites),
              testing::ElementsAre(HasSubstr("no source's record here covers "
                                             "2027-06-14T23:59:50.000Z to 2027-06-15T00:00:20")));
}

TEST_F(AsRunTest, ATimeThatNoStartOfASourceTellsOfIsNamedThoughNothingShowsThatItWasOwed) {
  const auto remarks = [&](std::uint32_t later_boot, Duration from, Duration to) {
    std::vector entries{claim(kOwedEntry, 0s, "lima", "lima"), claim(kOffAirEntry, 0s),
                        entry("main", kOnAirEntry, 60s, 70s)};
    entries[1].entry.to += 10s;
    entries[2].boot = later_boot;
    AsRun as_run(kStart + from, kStart + to);
    for (const NodeEntry& named : entries) as_run.add(named);
    return as_run.remarks(as_run.sites(now_));
  };
  using testing::ElementsAre;
  EXPECT_THAT(remarks(1, -1h, 1h), ElementsAre(HasSubstr("T23:59:50.000Z to 2027-06-15T00:00:40")));
  EXPECT_THAT(remarks(1, 30s, 40s),
              ElementsAre(HasSubstr("T00:00:10.000Z to 2027-06-15T00:00:20")));
  EXPECT_THAT(remarks(1, 80s, 90s), ElementsAre(HasSubstr("no source's record here covers")));
  EXPECT_THAT(remarks(0, -1h, 1h), ElementsAre());
}

TEST_F(AsRunTest, ASourcesOwnLastClaimDoesNotEndTheTimeForWhichItsRecordIsLost) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), claim(kOwedEntry, -20s, "lima", "lima"),
                      claim(kRollCallEntry, 13s), claim(kOwedEntry, 40s, "lima", "lima")};
  entries[0].entry.untold = kEntryPeriod;
  entries[3].boot = 1;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 40s);
}

TEST_F(AsRunTest, NumbersThatAnEdgeHadNoRightToAreNotMissed) {
  for (const bool runs_on : {true, false}) {
    std::vector entries{claim(kOwedEntry, -20s, "lima", "lima"),
                        entry("main", kOnAirEntry, 0s, runs_on ? 40s : 10s),
                        entry("lima", kPlayedEntry, 0s, 8s),
                        entry("lima", kGapEntry, 8s, 33s),
                        claim(kExcludedEntry, 12s, "lima"),
                        claim(kOwedEntry, 30s, "lima", "lima")};
    fs::remove_all(root_);
    write("one", entries);
    // If no frames were made then, the gap's are from another time.
    EXPECT_EQ(total(0s, 1h).frames_missed, runs_on ? 250U : 1250U);
  }
}

TEST_F(AsRunTest, TheTimeInWhichAllHostsAreDownIsOwedIfTheyDiedOnAir) {
  for (const std::string_view kind : {kOnAirEntry, kNoInputEntry, kOffAirEntry}) {
    std::vector entries{claim(kOwedEntry, -20s, "lima", "lima"),
                        entry("main", kOnAirEntry, 0s, 10s),
                        claim(kOwedEntry, 40s, "lima", "lima")};
    entries[1].entry.kind = kind;
    entries[1].entry.untold = kind == kOffAirEntry ? 0s : kEntryPeriod;
    entries[0].entry.dating.timeline = entries[1].entry.dating.timeline = 1;
    entries[2].entry.dating = {2, 1h};
    entries[2].boot = 1;
    fs::remove_all(root_);
    write("one", entries);
    EXPECT_EQ(total(10s, 1h).unrecorded, kind == kOnAirEntry ? 30s : 0s) << kind;
  }
}

TEST_F(AsRunTest, AnOscillatorThatLostTimeShortensNoOutageOfAllHosts) {
  std::vector entries{claim(kOwedEntry, -20s, "lima", "lima"), entry("main", kOnAirEntry, 0s, 10s),
                      claim(kOwedEntry, 640s, "lima", "lima"), claim(kDateStepEntry, 640s)};
  entries[1].entry.untold = kEntryPeriod;
  entries[0].entry.dating.timeline = entries[1].entry.dating.timeline = 1;
  entries[2].entry.dating = {2, 1h};
  entries[3].entry.dating = {1, 600s};
  entries[2].boot = entries[3].boot = 1;
  write("one", entries);
  EXPECT_EQ(total(10s, 1h).unrecorded, 630s);
}

TEST_F(AsRunTest, NamesHarmToTheInputThatCostNoPicture) {
  AsRun as_run(kStart, kStart + 1min);
  NodeEntry fault = claim(kInputFaultEntry, 5s, "", "continuity errors: 6");
  fault.entry.to += 3s;
  for (const NodeEntry& named :
       {entry("main", kOnAirEntry, 0s, 60s), entry("lima", kPlayedEntry, 0s, 60s), fault}) {
    as_run.add(named);
  }
  EXPECT_THAT(as_run.remarks(as_run.sites(now_)),
              testing::ElementsAre(HasSubstr("damaged before main (continuity errors: 6)")));
}

TEST_F(AsRunTest, NumbersThatPassOverANightOffAirAreNotOwed) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                      entry("main", kOnAirEntry, 40s, 50s), entry("lima", kPlayedEntry, 40s, 50s),
                      entry("main", kOnAirEntry, 15s, 40s)};
  entries.back().entry.kind = kRestedEntry;
  for (NodeEntry& named : entries) named.entry.dating.timeline = 1;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 5s) << "only what the source's disk may have lost";
}

TEST_F(AsRunTest, FramesThatAQuickRestartLostAreUnrecordedHoweverFew) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 5s),
                      entry("lima", kPlayedEntry, 5100ms, 8s),
                      entry("lima", kPlayedEntry, 8s, 10s)};
  entries[2].boot = entries[3].boot = 1;
  entries[3].entry.from += 100ms;
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 100ms) << "an uneven step with no frame lacking is none";
}

TEST_F(AsRunTest, AnEdgesWaitForItsFirstFrameIsATimeWithNoInputWhereTheFeedWasOwed) {
  std::vector entries{entry("main", kOnAirEntry, 15s, 20s), entry("lima", kPlayedEntry, 15s, 20s),
                      entry("lima", kWaitingEntry, -100s, 15s)};
  entries[2].entry = {.kind = std::string(kWaitingEntry),
                      .from = kStart - 100s,
                      .to = kStart + 15s,
                      .subject = "no input at the source",
                      .timed = true,
                      .format = 3};
  for (const bool is_match : {false, true}) {
    AsRun as_run(kStart, kStart + 20s);
    for (const NodeEntry& named : entries) as_run.add(named);
    if (is_match) as_run.expect_match("final");
    const Account account = as_run.sites(now_).at(0).account;
    EXPECT_EQ(account.without_input, is_match ? 15s : 0s);
    EXPECT_EQ(account.unrecorded, 0s);
  }
}

TEST_F(AsRunTest, ASilenceThatNoSourceWatchedIsUnrecordedIfTheFeedCameBack) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s), entry("lima", kPlayedEntry, 0s, 10s),
                      entry("main", kOnAirEntry, 10s, 15s), entry("lima", kStalledEntry, 10s, 40s)};
  entries[2].entry.kind = kNoInputEntry;
  entries[3].entry.frames = 0;
  entries[3].entry.timed = true;
  entries[3].entry.subject = "no word from the source";
  write("one", entries);
  EXPECT_EQ(total(0s, 1h).unrecorded, 0s) << "it may be the end of the day";
  write("one",
        std::vector{entry("main", kOnAirEntry, 40s, 50s), entry("lima", kPlayedEntry, 40s, 50s)});
  EXPECT_EQ(total(0s, 1h).unrecorded, 25s);
}

TEST_F(AsRunTest, AnInputThatHadStoppedIsNotGuessedToBeBackWhileNoSourceWatched) {
  std::vector entries{entry("main", kOnAirEntry, 0s, 10s),  entry("main", kOnAirEntry, 10s, 15s),
                      entry("lima", kGapEntry, 5s, 40s),    entry("lima", kStalledEntry, 5s, 40s),
                      entry("main", kOnAirEntry, 40s, 50s), entry("lima", kPlayedEntry, 40s, 50s)};
  entries[1].entry.kind = kNoInputEntry;
  for (Entry* guess : {&entries[2].entry, &entries[3].entry}) {
    guess->timed = true;
    guess->subject = "cut off from the feed";
  }
  write("one", entries);
  EXPECT_EQ(total(5s, 1h).frames_missed, 250U);
  EXPECT_EQ(total(5s, 1h).unrecorded, 25s);
}

TEST_F(AsRunTest, GivesEachSitesBytesAndLeastTimeToSpare) {
  std::vector<NodeEntry> entries = match();
  for (const auto& [from, spare] : {std::pair{0s, 300ms}, {60s, 200ms}, {120s, 100ms}}) {
    Entry& minute = entries.emplace_back(entry("lima", kReceivedEntry, from, from + 1min)).entry;
    minute.bytes = 6000;
    minute.least_spare = spare;
  }
  write("one", entries);
  const Json sites = Json::parse(report_json({report(0s, 90s)}))["sites"];
  EXPECT_EQ(sites[0]["bytes_received"], 9000);
  EXPECT_EQ(sites[0]["least_time_to_spare_ms"], 200);
  EXPECT_EQ(sites[1]["bytes_received"], Json());
}

TEST_F(AsRunTest, KeepsEntriesUntilTheDiskTakesThem) {
  fs::create_directories(root_);
  std::ofstream(root_ / "one") << "a file where the folder should be";
  {
    AsRunWriter writer(root_ / "one", key_);
    writer.add(entry("lima", kPlayedEntry, 0s, 5s));
    while (!writer.trouble()) std::this_thread::sleep_for(20ms);
    fs::remove(root_ / "one");
    writer.add(entry("lima", kPlayedEntry, 5s, 10s));
  }
  EXPECT_EQ(report(0s, 10s).at(0).account.frames_played, 500U);
}

TEST_F(AsRunTest, RefusesANewerFormat) {
  write("one", match());
  std::ofstream(root_ / "one/2027-06-14.v5.jsonl") << "{}\n";
  EXPECT_THROW(report(0s, 10s), std::runtime_error);
}

TEST(AsRunText, WordsStayWordsInASpreadsheet) {
  EXPECT_THAT(sites_csv({{{.site = "=a,\"b\""}}}), HasSubstr("\n\"'=a,\"\"b\"\"\",0,"));
}

TEST(AsRunText, OnlyASiteThatWasOwedAMatchHasAShareOfIt) {
  const Report report{
      .sites = {{.site = "lima"}, {.site = "oslo", .account = {.owed = 1h, .unrecorded = 1h}}},
      .match_length = 1h};
  EXPECT_THAT(sites_csv(report),
              testing::ContainsRegex("\nlima.*sealed,,0.000,.*\noslo.*sealed,0.000,0.000,"));
  EXPECT_TRUE(Json::parse(report_json(report))["sites"][0].at("availability_percent").is_null());
}

TEST(AsRunText, AShareFollowsFromItsOwnRowAndASlateIsNoPartOfIt) {
  const Account account{.frames_played = 1500,
                        .owed = 36s,
                        .played = 30s,
                        .missed = 1s,
                        .unrecorded = 2s,
                        .joining = 3s,
                        .slate = 10s};
  const Json row =
      Json::parse(report_json({.sites = {{.account = account}}, .match_length = 40s}))["sites"][0];
  EXPECT_EQ(row["availability_percent"], 50);
  double seconds = 0;
  for (const char* time :
       {"played", "slate", "missed", "unrecorded", "joining", "down_by_dates", "not_owed"})
    seconds += row.at(fmt::format("{}_seconds", time)).get<double>();
  EXPECT_EQ(seconds, 40);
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
