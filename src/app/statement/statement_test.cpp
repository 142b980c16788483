// random_days_test.cpp and lab/sim/record_test.cpp hold the blame against random faults.

#include "app/statement/statement.h"

#include <gmock/gmock.h>

#include "app/record/as_run.h"
#include "app/statement/signature.h"
#include "core/telemetry/all_clear.h"

namespace lockstep {
namespace {

using enum Blame;
using testing::ElementsAre;
using testing::HasSubstr;

constexpr UtcTime kKickOff{1'800'000'000s};

Span at(Duration from, Duration to) { return {kKickOff + from, kKickOff + to}; }

lockstep::Run gap(Duration from, Duration to, std::string_view cause) {
  return {.span = at(from, to),
          .frames = static_cast<std::uint64_t>((to - from) / 40ms),
          .is_missed = true,
          .cause = std::string(cause)};
}

lockstep::Run gap(Duration from, Duration to, Cause cause) {
  return gap(from, to, to_string(cause));
}

const FeedTestimony kAllOnAir{.on_air = at(0s, 100s), .had = at(0s, 100s)};

HostReport hub(const std::string& name, const Runs& gaps, const Runs& of_output = {}) {
  return {name, {.gaps = gaps}, {{"srt://:9000", {.gaps = of_output.empty() ? gaps : of_output}}}};
}

/// The site lacks what its first host lacks, and each plays the rest.
std::vector<Blame> blames(std::vector<HostReport> hosts, const FeedTestimony& feed = kAllOnAir) {
  for (HostReport& host : hosts) {
    Account& account = host.account;
    account.owed_spans = at(0s, 100s);
    account.lacked_spans =
        spans_of(account.gaps) | account.unrecorded_spans | account.down_by_dates_spans;
    account.played_spans = account.owed_spans - account.lacked_spans;
  }
  std::vector<Blame> all;
  for (const BlamedGap& one :
       blame_gaps({.account = hosts[0].account, .hosts = hosts, .testimony = feed}))
    all.push_back(one.blame);
  return all;
}

const HostReport kNeverCalled = hub("tv2@b", {gap(0s, 100s, kNoOutputTookIt)});

TEST(Blame, ALineThatFailsIsOursOnlyAtOurHub) {
  const Runs cut{gap(10s, 20s, Cause::kCutOff)};
  EXPECT_THAT(blames({{"oslo", {.gaps = cut}}}), ElementsAre(kUnknown));
  EXPECT_THAT(blames({{"oslo", {.gaps = cut}}}, {.unmade = at(10s, 20s)}), ElementsAre(kOurs));
  EXPECT_THAT(blames({hub("tv2@a", cut)}), ElementsAre(kOurs));
  EXPECT_THAT(blames({hub("tv2@a", cut), kNeverCalled}), ElementsAre(kOurs));
}

TEST(Blame, AStallIsTheirsOnlyIfNothingElseFailed) {
  const lockstep::Run late = gap(10s, 12s, Cause::kTooLate);
  EXPECT_THAT(blames({{"oslo", {.gaps = {late}}}}), ElementsAre(kTheirs));
  EXPECT_THAT(blames({{"oslo", {.gaps = {late}}}}, {}), ElementsAre(kUnknown));
  EXPECT_THAT(blames({{"oslo", {.gaps = {late, gap(12s, 20s, Cause::kCutOff)}}}}),
              ElementsAre(kUnknown, kUnknown));
  EXPECT_THAT(blames({{"a", {.gaps = {late}}}, {"b", {.gaps = {gap(0s, 20s, Cause::kCutOff)}}}}),
              ElementsAre(kUnknown));
  EXPECT_THAT(blames({hub("tv2@a", {late})}), ElementsAre(kOurs));
}

TEST(Blame, AnEdgesGuessAtTheSourcesFaultProvesNothing) {
  const Runs gaps{gap(10s, 15s, Cause::kSourceSilent), gap(15s, 30s, Cause::kTooLate),
                  gap(30s, 31s, Cause::kSourceSilent), gap(40s, 45s, Cause::kSourceChanged)};
  EXPECT_THAT(blames({{"oslo", {.gaps = gaps}}}, {.on_air = at(0s, 100s)}),
              ElementsAre(kUnknown, kUnknown, kUnknown, kUnknown));
  EXPECT_THAT(blames({{"oslo", {.gaps = gaps}}}, {.unmade = at(10s, 45s)}),
              ElementsAre(kOurs, kOurs, kOurs, kOurs));
  EXPECT_THAT(blames({{"oslo", {.gaps = gaps}}}, {.unmade = at(10s, 42s)}),
              ElementsAre(kOurs, kOurs, kOurs, kOurs, kUnknown));
  EXPECT_THAT(blames({hub("tv2@a", gaps)}), ElementsAre(kOurs, kOurs, kOurs, kOurs));
}

TEST(Blame, TheSourcesSilenceProvesNothingWhereTheSitesRecordIsLackingToo) {
  const FeedTestimony silent{.silent = at(10s, 20s)};
  EXPECT_THAT(blames({{"oslo", {.gaps = {gap(10s, 20s, Cause::kCutOff)}}}}, silent),
              ElementsAre(kOurs));
  const HostReport unheard{"oslo", {.unrecorded_spans = at(10s, 20s)}};
  EXPECT_THAT(blames({unheard}, silent), ElementsAre(kUnknown));
  EXPECT_THAT(blames({unheard}, {.unmade = at(10s, 20s)}), ElementsAre(kOurs));
}

TEST(Blame, AnAbsentReceiverIsTheirsOnlyIfItHungUp) {
  const Runs dark{gap(10s, 20s, kNoOutputTookIt)};
  const HostReport left =
      hub("tv2@a", dark, {gap(10s, 10120ms, kOutputFailed), gap(10120ms, 20s, kReceiverLeft)});
  EXPECT_THAT(blames({left}), ElementsAre(kTheirs));
  EXPECT_THAT(blames({left, kNeverCalled}), ElementsAre(kTheirs));
  const HostReport took_back =
      hub("tv2@a", dark, {gap(10s, 10120ms, kTakenBack), gap(10120ms, 20s, kReceiverLeft)});
  EXPECT_THAT(blames({took_back}), ElementsAre(kTheirs));
  EXPECT_THAT(blames({took_back, kNeverCalled}), ElementsAre(kTheirs));
  EXPECT_THAT(blames({took_back, hub("tv2@b", {gap(0s, 100s, kNoOutputTookIt)},
                                     {gap(0s, 100s, kPortFailed)})}),
              ElementsAre(kUnknown))
      << "its other hub could not listen";
  EXPECT_THAT(
      blames({hub("tv2@a", dark, {gap(10s, 12s, kOutputFailed), gap(12s, 20s, kReceiverLeft)})}),
      ElementsAre(kTheirs))
      << "with a long latency";
  EXPECT_THAT(blames({hub("tv2@a", dark, {gap(10s, 20s, kOutputFailed)})}), ElementsAre(kUnknown));
  EXPECT_THAT(blames({left, {"tv2@b", {.unrecorded_spans = at(5s, 30s)}}}), ElementsAre(kUnknown))
      << "it may have left for the hub that was down";
  EXPECT_THAT(blames({left, hub("tv2@b", {gap(0s, 100s, kNoOutputTookIt)},
                                {gap(12s, 17s, kReceiverCalled)})}),
              ElementsAre(kTheirs, kUnknown))
      << "its other hub refused it";
  const HostReport left_before =
      hub("tv2@b", {gap(1s, 100s, kNoOutputTookIt)}, {gap(1s, 100s, kReceiverLeft)});
  EXPECT_THAT(blames({hub("tv2@a", dark), left_before}), ElementsAre(kUnknown))
      << "it had moved to the hub that then lost it";
  HostReport two_streams = hub("tv2@a", dark, {gap(10s, 20s, kOutputFailed)});
  two_streams.outputs["other"].gaps = {gap(1s, 1120ms, kOutputFailed),
                                       gap(1120ms, 100s, kReceiverLeft)};
  EXPECT_THAT(blames({two_streams}), ElementsAre(kUnknown)) << "or to the hub's other stream";
  two_streams.outputs["other"] = left.outputs.begin()->second;
  EXPECT_THAT(blames({two_streams}), ElementsAre(kTheirs));
  EXPECT_THAT(blames({hub("tv2@a", dark, {gap(10s, 20s, kReceiverLeft)})}), ElementsAre(kUnknown))
      << "it hung up before this match";
  const Runs stalls_later{gap(10s, 15001ms, kNoOutputTookIt), gap(15s, 15040ms, Cause::kTooLate),
                          gap(15039ms, 20s, kNoOutputTookIt)};
  EXPECT_THAT(blames({hub("tv2@a", stalls_later, left.outputs.begin()->second.gaps)}),
              ElementsAre(kTheirs, kOurs, kTheirs));
  const Runs lapsed{gap(10s, 12s, Cause::kTooLate), gap(12s, 20s, kNoOutputTookIt)};
  EXPECT_THAT(
      blames({hub("tv2@a", lapsed, {gap(10s, 12s, kOutputFailed), gap(12s, 20s, kReceiverLeft)})}),
      ElementsAre(kOurs, kUnknown))
      << "it gave up on a hub that had stalled";
}

TEST(Blame, AHubsUpgradeIsOursIfTheReceiverWasThereAndSoonCameBack) {
  const auto upgraded = [](Duration from, Duration to) {
    const auto entry = [](std::string_view kind, const Span& span) {
      return Entry{.kind = std::string(kind),
                   .from = span.from,
                   .to = span.to,
                   .frames = static_cast<std::uint64_t>(span.length() / 40ms),
                   .dating = {1, kKickOff.time_since_epoch()}};
    };
    FeedRecord feed;
    feed.add_from_source(entry(kOnAirEntry, at(0s, 100s)));
    HostRecord record;
    record.add({.site = "tv2", .boot = 1, .entry = entry(kPlayedEntry, at(0s, from))});
    if (from < 10s)
      record.add({.site = "tv2", .boot = 1, .entry = entry(kGapEntry, at(from, 10s))});
    record.add({.site = "tv2", .boot = 2, .entry = entry(kGapEntry, at(10s, 11s))});
    HostReport host = hub("tv2@a", {gap(from, to, kNoOutputTookIt)});
    host.testimony = Accountant(feed).testimony("tv2", host.name, record);
    return blames({host});
  };
  EXPECT_THAT(upgraded(10s, 11s), ElementsAre(kOurs));
  EXPECT_THAT(upgraded(10s, 60s), ElementsAre(kUnknown));
  EXPECT_THAT(upgraded(4s, 11s), ElementsAre(kUnknown));
}

TEST(Blame, ATimeWithAllNodesDownIsListed) {
  HostReport host{"tv2@a", {.down_by_dates_spans = at(10s, 22s)}};
  host.testimony.down = at(10s, 22s);
  EXPECT_THAT(blames({host}), ElementsAre(kOurs));
  host.name = "oslo";
  EXPECT_THAT(blames({host}), ElementsAre(kUnknown));
  EXPECT_FALSE(lists_all({.owed = 12s, .lacked_spans = at(10s, 22s)}, {}));
}

TEST(Blame, ASilentHubIsDownOnceItsLastEntriesCannotExplainIt) {
  const Account silent{.unrecorded_spans = at(10s, 70s)};
  EXPECT_THAT(blames({{"tv2@a", silent}}), ElementsAre(kUnknown, kOurs));
  EXPECT_THAT(blames({{"tv2@a", silent}}, {}), ElementsAre(kUnknown));
  EXPECT_THAT(blames({{"oslo", silent}}), ElementsAre(kUnknown));
}

Report match_report(const std::string& name, const Runs& gaps) {
  const Account account{.frames_played = 100,
                        .frames_missed = 25,
                        .owed = 5s,
                        .played = 4s,
                        .missed = 1s,
                        .gaps = gaps};
  return {.sites = {{"world", "oslo", account, {{"oslo", account}}}},
          .match_length = 5s,
          .match = name,
          .span = at(0s, 5s),
          .is_over = true};
}

TEST(Statement, AddsUpItsMatchesUnlessTheyShareTime) {
  std::vector reports{match_report("semi", {gap(1s, 2s, Cause::kDamaged)}),
                      match_report("final", {gap(1s, 2s, "<script>")})};
  reports[1].is_over = false;
  const Json statement = statement_json({.site = "oslo"}, reports);
  EXPECT_EQ(statement["total"]["frames_played"], 200);
  EXPECT_EQ(json_text(statement["total"]["by_fault"]),
            R"({"ours":{"frames":25,"seconds":1.0},"theirs":{"frames":0,"seconds":0.0},)"
            R"("unknown":{"frames":25,"seconds":1.0}})");
  EXPECT_EQ(statement["matches"][0]["feeds"][0]["availability_percent"], 80);
  EXPECT_TRUE(statement["matches"][1]["feeds"][0]["availability_percent"].is_null());
  EXPECT_THAT(statement_page(statement), HasSubstr("not final"));
  EXPECT_THAT(statement_page(statement), HasSubstr("&#60;script&#62;"));

  reports[0].shares_time = reports[1].shares_time = true;
  EXPECT_THAT(statement_page(statement_json({.site = "oslo"}, reports)), HasSubstr("no total"));
}

TEST(Statement, IsNotFinalWhileAHostMayHandInEntries) {
  Report report = match_report("semi", {gap(1s, 2s, Cause::kDamaged)});
  EXPECT_EQ(statement_json({}, {report})["final"], true);
  report.sites[0].awaited = {"oslo"};
  const Json statement = statement_json({}, {report});
  EXPECT_EQ(statement["final"], false);
  EXPECT_THAT(statement_page(statement), HasSubstr("oslo may still hand in"));
}

TEST(Statement, AwaitsAHostUntilItHasHandedInThatFeedsEntries) {
  AsRun as_run(kKickOff, kKickOff + 30s);
  as_run.expect_match("world");
  std::uint64_t number = 0;
  const auto add = [&](const char* feed, std::string_view kind, const Span& span,
                       std::string_view subject = {}) {
    as_run.add({feed,
                "oslo",
                "oslo",
                Role::kEdge,
                1,
                number++,
                {.kind = std::string(kind),
                 .from = span.from,
                 .to = span.to,
                 .subject = std::string(subject),
                 .frames = static_cast<std::uint64_t>(span.length() / 40ms),
                 .dating = {1, kKickOff.time_since_epoch()}}});
    return as_run.sites(kKickOff + 100s).back().awaited;
  };
  as_run.add({"world",
              "main",
              "",
              Role::kSource,
              2,
              0,
              {.kind = std::string(kOnAirEntry),
               .from = kKickOff,
               .to = kKickOff + 30s,
               .frames = 750,
               .dating = {1, kKickOff.time_since_epoch()}}});
  EXPECT_THAT(add("world", kPlayedEntry, at(0s, 10s)), ElementsAre("oslo"));
  EXPECT_THAT(add("studio", kPlayedEntry, at(80s, 90s)), ElementsAre("oslo"));
  EXPECT_THAT(add("studio", kReceivedEntry, at(90s, 90s), kAllClear), ElementsAre("oslo"));
  EXPECT_THAT(add("world", kReceivedEntry, at(20s, 20s), kAllClear), ElementsAre("oslo"));
  EXPECT_THAT(add("world", kReceivedEntry, at(34s, 34s), kAllClear), ElementsAre());
}

TEST(Statement, TheLeadOfTheNextMatchIsNoRightToThisOne) {
  const Report report{.match_length = 60s, .span = at(0s, 60s)};
  EXPECT_TRUE(is_owed_nothing(report, {.owed = 5s, .owed_spans = at(55s, 60s)}));
  EXPECT_FALSE(is_owed_nothing(report, {.owed = 10s, .owed_spans = at(50s, 60s)}));
}

TEST(Statement, HasTheReportsFiguresAndBlamesNobodyForUnknownTime) {
  const Account account{.frames_missed = 100,
                        .owed = 10s,
                        .missed = 4s,
                        .unknown = 6s,
                        .gaps = {gap(16s, 20s, kNoOutputTookIt)},
                        .unknown_spans = at(10s, 16s)};
  const Report report{
      .sites = {{"world", "tv2", account, {{"tv2@a", account, {{"srt://:9", account}}}}}}};
  const Json total = statement_json({.site = "tv2"}, {report})["total"];
  EXPECT_EQ(total["frames_missed"], 100);
  EXPECT_EQ(total["missed_seconds"], 4);
  EXPECT_EQ(total["unknown_seconds"], 6);
  EXPECT_EQ(json_text(total["by_fault"]["unknown"]), R"({"frames":100,"seconds":10.0})");
}

Credentials node(const std::string& name, Role role) {
  return Authority{"cup", digest_of(bytes_of("cup"))}.admit(name, role, digest_of(bytes_of(name)),
                                                            {}, {});
}

TEST(StatementKey, IsTheSameAtAllSourcesAndAtNoEdge) {
  const std::string key = StatementKey(node("main", Role::kSource)).public_key();
  EXPECT_EQ(key, StatementKey(node("spare", Role::kSource)).public_key());
  EXPECT_NE(key, StatementKey(node("oslo", Role::kEdge)).public_key());
  EXPECT_EQ(read_statement_key(key),
            read_statement_key("untrusted comment: ours\n" + key + "\r\n"));
  for (const std::string& wrong : {std::string(), std::string("RW"), key.substr(4), key + "AAAA"})
    EXPECT_THROW(read_statement_key(wrong), std::runtime_error);
}

void expect_no_change_passes(const std::string& file, const PublicKey& key) {
  for (size_t at = 0; at < file.size(); ++at) {
    for (const unsigned bit : {0x01U, 0x02U, 0x20U}) {
      std::string changed = file;
      changed[at] = static_cast<char>(static_cast<std::uint8_t>(changed[at]) ^ bit);
      EXPECT_FALSE(is_signed_by(changed, key)) << changed;
    }
    EXPECT_FALSE(is_signed_by(file.substr(0, at), key));
    EXPECT_FALSE(is_signed_by(file.substr(0, at + 1) + ' ' + file.substr(at + 1), key));
  }
}

TEST(StatementKey, AnyChangedByteFails) {
  const StatementKey signer(node("main", Role::kSource));
  const PublicKey key = read_statement_key(signer.public_key());
  const PublicKey other = read_statement_key(StatementKey(node("oslo", Role::kEdge)).public_key());
  EXPECT_EQ(Json::parse(signer.signed_text("{\n  \"frames\": 7", kInJson))["frames"], 7);
  for (const SignaturePlace& place : {kInJson, kInHtml}) {
    const std::string file = signer.signed_text("{\n  \"frames\": 7", place);
    EXPECT_TRUE(is_signed_by(file, key));
    EXPECT_FALSE(is_signed_by(file, other));
    expect_no_change_passes(file, key);
  }
}

}  // namespace
}  // namespace lockstep
