#include "app/viewers/viewer_server.h"

#include <gmock/gmock.h>

#include "core/hls/test_reader.h"
#include "core/hls/test_source.h"
#include "os/http/message.h"
#include "os/http/test_client.h"

namespace lockstep {
namespace {

using testing::HasSubstr;

const std::string kToken = "first-token-0123456789";
const std::string kOtherToken = "other-token-0123456789";
const std::string kPath = "/" + kToken + "/";

ViewerSettings settings() {
  return {.listen = kAnyLoopbackPort, .access = {.tokens = {kToken, kOtherToken}}, .threads = 2};
}

class ViewerServerTest : public testing::Test {
 protected:
  ViewerServerTest() { server.set_default_feed("final"); }

  /// Returns the frames' bytes. All are made first, since no client reads until this returns, and
  /// the server sheds one that has not read for five seconds.
  std::string play(int count) {
    std::vector<FramePtr> frames(count);
    std::string bytes;
    for (FramePtr& frame : frames) {
      frame = std::make_shared<const Frame>(source.next());
      bytes += text_of(frame->bytes);
    }
    for (const FramePtr& frame : frames) feed->publish(frame);
    return bytes;
  }

  /// Two whole segments, and the first frame of the third.
  void start_feed() {
    play(1 + 120 + 1);
    ASSERT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") != 503; }));
    ASSERT_EQ(client.get(kPath + "live.m3u8").status, 200);
    ASSERT_EQ(client.get(kPath + "live.m3u8?_HLS_msn=1&_HLS_part=4").status, 200);
  }

  void expect_held() {
    std::this_thread::sleep_for(50ms);
    EXPECT_FALSE(client.has_news());
  }

  int status_of(const std::string& target, const std::string& headers = "") {
    return TestClient(server.address()).get(target, headers).status;
  }

  TestSource source;
  ViewerServer server{settings()};
  std::optional<ViewerFeed> feed{std::in_place, server, "final"};
  TestClient client{server.address()};
};

TEST_F(ViewerServerTest, ServesNothingWithoutAToken) {
  start_feed();
  const std::string nearly_right = "/" + kToken + "x/";
  for (const std::string& file :
       std::vector<std::string>{"live.ts", "live.m3u8", source.name(0), source.name(0, 0), ""}) {
    EXPECT_EQ(status_of("/" + file), 401);
    EXPECT_EQ(status_of("//" + file), 401);
    EXPECT_EQ(status_of(nearly_right + file), 401);
    EXPECT_EQ(status_of("/" + file, "Authorization: Bearer wrong\r\n"), 401);
  }
  EXPECT_EQ(server.counters().unauthorized, 20);
  EXPECT_EQ(status_of("/live.m3u8", "Authorization: Bearer " + kToken + "\r\n"), 200);
  EXPECT_EQ(status_of("/" + kOtherToken + "/" + source.name(0)), 200);
}

TEST(ViewerServer, AdmitsNobodyByDefaultAndRefusesAWeakToken) {
  const ViewerServer server({.listen = kAnyLoopbackPort, .threads = 1});
  EXPECT_EQ(TestClient(server.address()).get("/live.ts").status, 401);
  for (const char* token : {"", "short", "long enough but with/odd letters"}) {
    EXPECT_THROW(ViewerServer({.listen = kAnyLoopbackPort, .access = {.tokens = {token}}}),
                 std::runtime_error);
  }
}

TEST_F(ViewerServerTest, WithdrawingATokenEndsItsStreamsAndNoOthers) {
  TestClient other(server.address());
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  ASSERT_EQ(other.get("/" + kOtherToken + "/live.ts").status, 200);
  server.set_access({.tokens = {kOtherToken}});
  EXPECT_EQ(client.read_to_end(), "");
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "x") == 401; }));
  const std::string bytes = play(10);
  EXPECT_EQ(other.read(bytes.size()).size(), bytes.size());
}

TEST_F(ViewerServerTest, AStreamIsTheTablesAndThenEveryByteFromTheNextKeyframe) {
  start_feed();
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  const std::string skipped = play(59);
  const std::string expected = skipped.substr(skipped.size() - (2 * 188)) + play(100);
  EXPECT_TRUE(client.read(expected.size()) == expected);
  EXPECT_EQ(feed->status().streams, 1);
}

TEST_F(ViewerServerTest, AfterAMissedFrameAStreamWaitsForTheNextKeyframe) {
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  std::string expected = play(1 + 30);
  source.next();
  play(29);
  expected += play(5);
  EXPECT_TRUE(client.read(expected.size()).substr(2 * 188) == expected.substr(2 * 188));
}

TEST_F(ViewerServerTest, AFeedWithoutKeyframesIsStillStreamed) {
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  for (int i = 0; i < 15; ++i) {
    feed->publish(std::make_shared<Frame>(source.sign(Bytes(188, 0x47), {.span = 1s})));
  }
  EXPECT_EQ(client.read(2 * 188), std::string(2 * 188, 0x47));
}

TEST_F(ViewerServerTest, AStuckStreamIsShedAndHoldsUpNoOther) {
  source.packets_in_frame = 500;
  TestClient stuck(server.address());
  ASSERT_EQ(stuck.get(kPath + "live.ts").status, 200);
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  const std::string bytes = play(200);
  EXPECT_TRUE(client.read(bytes.size()).substr(2 * 188) == bytes.substr(2 * 188));
  EXPECT_TRUE(eventually([&] { return server.counters().shed == 1; }));
  EXPECT_LT(stuck.read_to_end().size(), bytes.size());
  EXPECT_TRUE(eventually([&] { return feed->status().streams == 1; }));
}

TEST_F(ViewerServerTest, ASegmentIsItsPartsAndCachesMayKeepIt) {
  start_feed();
  play(12);
  const ReadPlaylist playlist(client.get(kPath + "live.m3u8?_HLS_msn=1").body);
  std::string joined;
  for (const auto& part : playlist.segments.at(1).parts)
    joined += client.get(kPath + part.uri).body;
  const auto segment = client.get(kPath + playlist.segments.at(1).uri);
  EXPECT_EQ(segment.body.size(), (2 + 120 + 20) * 188);
  EXPECT_TRUE(segment.body == joined);
  EXPECT_THAT(segment.head, HasSubstr("Content-Type: video/mp2t\r\n"));
  EXPECT_THAT(segment.head, HasSubstr("Cache-Control: public, max-age=3600, immutable\r\n"));
  EXPECT_THAT(segment.head, HasSubstr("Access-Control-Allow-Origin: *\r\n"));

  client.send("HEAD " + kPath + source.name(1) +
              " HTTP/1.1\r\n\r\nOPTIONS /live.m3u8 HTTP/1.1\r\n\r\n");
  EXPECT_EQ(client.reply_head().head, segment.head);
  EXPECT_THAT(client.reply().head, HasSubstr("Access-Control-Allow-Headers: Authorization"));
}

TEST_F(ViewerServerTest, CompressesThePlaylistOnRequest) {
  start_feed();
  const std::string plain = client.get(kPath + "live.m3u8", "Accept-Encoding: gzip;q=0\r\n").body;
  const auto packed = client.get(kPath + "live.m3u8", "Accept-Encoding: br, gzip\r\n");
  EXPECT_THAT(packed.head, HasSubstr("Content-Encoding: gzip\r\n"));
  EXPECT_EQ(packed.body, gzip(plain));
}

TEST_F(ViewerServerTest, HoldsAReloadUntilItsPartIsListed) {
  start_feed();
  client.ask(kPath + "live.m3u8?_HLS_msn=2&_HLS_part=1");
  play(12);
  expect_held();
  play(12);
  const auto reply = client.reply();
  EXPECT_EQ(ReadPlaylist(reply.body).hint, source.name(2, 2));
  EXPECT_THAT(reply.head, HasSubstr("max-age=12\r\n"));
}

TEST_F(ViewerServerTest, HoldsTheHintedPartUntilItIsWhole) {
  start_feed();
  client.ask(kPath + ReadPlaylist(client.get(kPath + "live.m3u8").body).hint);
  play(11);
  expect_held();
  play(1);
  EXPECT_EQ(client.reply().body.size(), (2 + 24 + 4) * 188);
}

TEST_F(ViewerServerTest, RefusesReloadsThatBreakTheRules) {
  start_feed();
  for (const char* query : {"_HLS_part=1", "_HLS_msn=9", "_HLS_msn=2&_HLS_part=50", "_HLS_msn=x",
                            "_HLS_msn=", "_HLS_msn=-1"}) {
    EXPECT_EQ(client.get(kPath + "live.m3u8?" + query).status, 400) << query;
  }
}

TEST_F(ViewerServerTest, AReloadThatIsFarAheadIsLeftToAProxysOtherEdges) {
  start_feed();
  EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=9", "Lockstep-Gaps: refuse\r\n"), 503);
}

TEST_F(ViewerServerTest, GivesUpAReloadAfterThreeTargetDurations) {
  start_feed();
  const auto asked = std::chrono::steady_clock::now();
  EXPECT_EQ(client.get(kPath + "live.m3u8?_HLS_msn=2&_HLS_part=0").status, 503);
  EXPECT_GE(std::chrono::steady_clock::now() - asked, 5s);
}

TEST_F(ViewerServerTest, WhatItLacksIsNotFoundAndNotCached) {
  start_feed();
  client.ask(kPath + source.name(2, 0));
  source.next();
  play(60);
  const auto reply = client.reply();
  EXPECT_EQ(reply.status, 404);
  EXPECT_THAT(reply.head, HasSubstr("Cache-Control: no-store\r\n"));
  EXPECT_EQ(client.get(kPath + source.name(2)).status, 404);
  EXPECT_EQ(client.get(kPath + source.name(2, 1)).status, 200);
}

TEST_F(ViewerServerTest, KeepsASegmentWellAfterItsListingAndThenForgetsIt) {
  start_feed();
  play(12);
  const auto play_until = [&](int first, int last) {
    for (int segment = first; segment <= last; ++segment) {
      play(60);
      ASSERT_EQ(client.get(kPath + "live.m3u8?_HLS_msn=" + std::to_string(segment)).status, 200);
    }
  };
  play_until(2, 19);
  EXPECT_EQ(client.get(kPath + source.name(0)).status, 200);
  play_until(20, 25);
  EXPECT_EQ(client.get(kPath + source.name(0)).status, 404);
}

TEST_F(ViewerServerTest, WhatIsStillListedAfterHalfTimeIsStillServed) {
  start_feed();
  source.restart_encoder(15min);
  play(1 + 60 + 12 + 1);
  const ReadPlaylist playlist(client.get(kPath + "live.m3u8?_HLS_msn=3").body);
  ASSERT_EQ(playlist.segments.front().number, 0);
  for (const auto& segment : playlist.segments) {
    for (const auto& part : segment.parts) EXPECT_EQ(status_of(kPath + part.uri), 200) << part.uri;
    if (segment.uri.empty()) continue;
    EXPECT_EQ(status_of(kPath + segment.uri), 200) << segment.uri;
  }
}

TEST_F(ViewerServerTest, WithoutAPlaylistItSaysSoAtOnceAndLeavesViewersToAnotherEdge) {
  for (const int frames : {0, 30, 35}) {
    play(frames);
    EXPECT_EQ(status_of(kPath + "live.m3u8"), 503);
    EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=1&_HLS_part=0"), 503);
    EXPECT_EQ(status_of(kPath + "5-1.0.ts"), 404);
    EXPECT_FALSE(feed->status().has_playlist);
  }
  play(12);
  EXPECT_TRUE(eventually([&] { return feed->status().has_playlist; }));
}

TEST_F(ViewerServerTest, AnEdgeThatPlaysAgainHasNoPlaylistOnceItRefusesItsOldOne) {
  start_feed();
  for (int missed = 0; missed < 5 * 60; ++missed) source.next();
  play(60);
  std::this_thread::sleep_for(5s);
  ASSERT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 503; }));
  EXPECT_FALSE(feed->status().has_playlist);
  play(3 * 60);
  EXPECT_TRUE(eventually([&] { return feed->status().has_playlist; }));
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 200; }));
}

TEST_F(ViewerServerTest, AnEdgeThatHasFallenBehindDoesNotBlameThePlayer) {
  start_feed();
  EXPECT_EQ(status_of(kPath + "5-3.0.ts"), 404);
  EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=9"), 503);
}

TEST_F(ViewerServerTest, APlaylistThatStandsStillIsRefusedOnlyIfOtherEdgesMayBePlaying) {
  const auto began = std::chrono::steady_clock::now();
  start_feed();
  feed->note_stall(Cause::kCutOff);
  EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=2&_HLS_part=0", "Lockstep-Gaps: refuse\r\n"),
            503);
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 503; }));
  EXPECT_GE(std::chrono::steady_clock::now() - began, 5s);
  feed->note_stall(Cause::kNoInput);
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 200);
  feed->note_stall(Cause::kCutOff);
  play(1);
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 200);
}

TEST_F(ViewerServerTest, AnEdgeThatIsCutOffLeavesAProxysNewStreamToAnother) {
  const std::string as_proxy = "Lockstep-Gaps: refuse\r\n";
  feed->note_stall(Cause::kCutOff);
  EXPECT_EQ(status_of(kPath + "live.ts", as_proxy), 503);
  EXPECT_EQ(status_of(kPath + "live.ts"), 200);
  feed->note_stall(Cause::kNoInput);
  EXPECT_EQ(status_of(kPath + "live.ts", as_proxy), 200);
}

TEST_F(ViewerServerTest, OnlyAnEdgeThatIsNotCutOffSaysThatTheFeedHasEnded) {
  const std::string as_proxy = "Lockstep-Gaps: refuse\r\n";
  start_feed();
  feed->note_stall(Cause::kCutOff);
  feed->finish();
  EXPECT_EQ(status_of(kPath + "live.m3u8", as_proxy), 503);
  play(40);
  feed->finish();
  EXPECT_TRUE(eventually([&] {
    const auto answer = TestClient(server.address()).get(kPath + "live.m3u8", as_proxy);
    return answer.body.ends_with("#EXT-X-ENDLIST\n");
  }));
}

TEST_F(ViewerServerTest, AnEndedPlaylistIgnoresWhatABlockingReloadAsksFor) {
  start_feed();
  feed->finish();
  const auto has_ended = [&](const std::string& query) {
    return client.get(kPath + "live.m3u8" + query).body.ends_with("#EXT-X-ENDLIST\n");
  };
  ASSERT_TRUE(eventually([&] { return has_ended(""); }));
  std::optional<ViewerFeed> next_match;
  for (int turn = 0; turn < 2; ++turn, next_match.emplace(server, "final")) {
    for (const std::string query :
         {"?_HLS_msn=3&_HLS_part=0", "?_HLS_msn=900", "?_HLS_part=1", "?_HLS_msn=x"}) {
      EXPECT_TRUE(eventually([&] { return has_ended(query); })) << query;
    }
    // Another edge's playlist may have gone on, which only a proxy can find out.
    EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=900", "Lockstep-Gaps: refuse\r\n"), 503);
  }
}

TEST_F(ViewerServerTest, APageThatAsksForTheSoonestPlaylistGetsItWithTheFirstPart) {
  for (int missed = 0; missed <= 5 * 60; ++missed) source.next();
  play(13);
  ASSERT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8?soonest=1") == 200; }));
  const ReadPlaylist early(client.get(kPath + "live.m3u8?soonest=1").body);
  ASSERT_EQ(early.segments.size(), 2);
  EXPECT_TRUE(early.segments[0].gap);
  EXPECT_EQ(early.segments[1].parts.at(0).uri, source.name(5, 0));
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 503);
  EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=5&_HLS_part=0"), 503);
}

TEST_F(ViewerServerTest, ThePageOfAFeedThatIsExpectedIsServedBeforeTheFeed) {
  server.expect_feeds({"semi"});
  EXPECT_EQ(status_of(kPath + "feeds/semi/watch"), 200);
  EXPECT_EQ(status_of(kPath + "feeds/semi/in-step.js"), 200);
  EXPECT_EQ(status_of(kPath + "feeds/semi/time"), 503);
  EXPECT_EQ(status_of(kPath + "feeds/semi/live.m3u8"), 404);
  EXPECT_EQ(status_of(kPath + "feeds/smei/watch"), 404);
  EXPECT_EQ(status_of("/feeds/semi/watch"), 401);
  EXPECT_THAT(client.get(kPath + "feeds/semi/watch/").head, HasSubstr("Location: ../watch\r"));
}

TEST_F(ViewerServerTest, AnEdgeThatStartsInMidFeedGivesThePlainPlaylistOnceItIsAsLongAsOthers) {
  for (int missed = 0; missed <= 5 * 60; ++missed) source.next();
  play(3 * 60);
  ASSERT_TRUE(
      eventually([&] { return status_of(kPath + "live.m3u8?_HLS_msn=7&_HLS_part=0") == 200; }));
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 503);
  play(5 * 60);
  ASSERT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 200; }));
  EXPECT_GE(ReadPlaylist(client.get(kPath + "live.m3u8").body).segments.size(), 6);
}

TEST_F(ViewerServerTest, AnEdgeThatReturnsFromACutKeepsItsShortPlaylistOnlyFromAProxy) {
  const std::string picky = "Lockstep-Gaps: refuse\r\n";
  start_feed();
  for (int missed = 0; missed < 5 * 60; ++missed) source.next();
  play(3 * 60);
  ASSERT_TRUE(
      eventually([&] { return status_of(kPath + "live.m3u8?_HLS_msn=9&_HLS_part=0") == 200; }));
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 200);
  // Another of the server's threads may not have the new playlist yet.
  int refusals_in_a_row = 0;
  EXPECT_TRUE(eventually([&] {
    refusals_in_a_row = status_of(kPath + "live.m3u8", picky) == 503 ? refusals_in_a_row + 1 : 0;
    return refusals_in_a_row == 20;
  }));
  play(5 * 60);
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8", picky) == 200; }));
}

TEST_F(ViewerServerTest, AProxyThatHasOtherEdgesIsGivenNoPlaylistWithAGap) {
  const std::string picky = "Lockstep-Gaps: refuse\r\n";
  start_feed();
  EXPECT_EQ(status_of(kPath + "live.m3u8", picky), 200);
  source.next();
  play(72);
  EXPECT_THAT(client.get(kPath + "live.m3u8?_HLS_msn=2").body, HasSubstr("#EXT-X-GAP"));
  EXPECT_EQ(status_of(kPath + "live.m3u8?_HLS_msn=2", picky), 503);
  EXPECT_EQ(status_of(kPath + "live.m3u8", picky), 503);
}

TEST_F(ViewerServerTest, TheDefaultFeedChangesWithoutClosingAStream) {
  start_feed();
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  server.set_default_feed("");
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 404; }));
  play(120);
  EXPECT_EQ(client.read(188).size(), 188);
  server.set_default_feed("final");
  EXPECT_TRUE(eventually([&] { return status_of(kPath + "live.m3u8") == 200; }));
}

TEST_F(ViewerServerTest, AReloadIsHeldAcrossARestartOfTheSource) {
  start_feed();
  client.ask(kPath + "live.m3u8?_HLS_msn=2&_HLS_part=1");
  source.next();
  source.cut_in(0s);
  play(58 + 12);
  expect_held();
  play(1);
  EXPECT_EQ(ReadPlaylist(client.reply().body).segments.back().discontinuities, 1);
}

TEST_F(ViewerServerTest, AStreamGoesOnThroughATakeoverWithOneEncoder) {
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  std::string expected = play(1 + 20);
  const auto last = std::make_shared<const Frame>(source.next());
  feed->publish(last);
  source.hand_over();
  expected += text_of(last->bytes);
  expected += play(5);
  EXPECT_TRUE(client.read(expected.size()).substr(2 * 188) == expected.substr(2 * 188));
}

TEST_F(ViewerServerTest, NoCacheMayShareWhatATokenInAHeaderFetched) {
  start_feed();
  for (const std::string& file : {std::string("live.m3u8"), std::string("live.m3u8?_HLS_msn=0"),
                                  source.name(0), source.name(0, 0)}) {
    const auto reply = client.get("/" + file, "Authorization: Bearer " + kToken + "\r\n");
    EXPECT_THAT(reply.head, testing::ContainsRegex("Vary: [-A-Za-z, ]*Authorization\r\n"));
    EXPECT_THAT(reply.head, HasSubstr("Cache-Control: max-age="));
    EXPECT_TRUE(reply.body == client.get(kPath + file).body);
  }
}

TEST_F(ViewerServerTest, MonitorsAreServedButNotCounted) {
  start_feed();
  // The server may not have noticed yet that the connections of start_feed() have closed.
  ASSERT_TRUE(eventually([&] { return feed->status().viewers == 1; }));
  TestClient stream(server.address());
  TestClient player(server.address());
  EXPECT_EQ(stream.get(kPath + "~monitor/live.ts").status, 200);
  EXPECT_EQ(player.get(kPath + "feeds/final/~monitor/live.m3u8").status, 200);
  EXPECT_EQ(status_of("/~monitor/live.m3u8"), 401);
  EXPECT_EQ(feed->status().viewers, 1);
  EXPECT_EQ(status_of(kPath + "live.m3u8"), 200);
  EXPECT_TRUE(eventually([&] { return feed->status().viewers == 1; }));
}

TEST_F(ViewerServerTest, EachFeedHasItsOwnUrlsAndGoesAlone) {
  start_feed();
  std::optional<ViewerFeed> other(std::in_place, server, "semi");
  TestSource other_source;
  other_source.keyframe_every = 120;
  for (int i = 0; i < 140; ++i) other->publish(std::make_shared<Frame>(other_source.next()));
  const std::string path = kPath + "feeds/semi/";
  ASSERT_TRUE(eventually([&] { return client.get(path + "live.m3u8").status == 200; }));
  EXPECT_EQ(ReadPlaylist(client.get(path + "live.m3u8").body).segments[0].seconds, 2);
  EXPECT_EQ(ReadPlaylist(client.get(kPath + "feeds/final/live.m3u8").body).segments[0].seconds, 1);
  EXPECT_EQ(status_of("/feeds/semi/live.ts", "Authorization: Bearer " + kToken + "\r\n"), 200);
  EXPECT_EQ(status_of("/feeds/semi/live.m3u8"), 401);
  EXPECT_EQ(status_of(kPath + "feeds/third/live.m3u8"), 404);

  TestClient stream(server.address());
  ASSERT_EQ(stream.get(path + "live.ts").status, 200);
  ASSERT_EQ(client.get(kPath + "live.ts").status, 200);
  other.reset();
  EXPECT_EQ(stream.read_to_end(), "");
  EXPECT_TRUE(eventually([&] { return status_of(path + other_source.name(0)) == 404; }));
  play(60);
  EXPECT_EQ(client.read(188).size(), 188);
}

TEST_F(ViewerServerTest, TakesTheWholeUrlThatAProxySends) {
  start_feed();
  EXPECT_EQ(status_of("http://edge.example.net:8080" + kPath + "live.m3u8?_HLS_msn=0"), 200);
}

}  // namespace
}  // namespace lockstep
