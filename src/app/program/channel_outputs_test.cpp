#include "app/program/channel_outputs.h"

#include <gmock/gmock.h>

#include "core/account/entry.h"
#include "core/hls/test_source.h"
#include "os/http/test_client.h"

namespace lockstep {
namespace {

constexpr UtcTime kStart{1'800'000'000s};

/// Its times are made up, and lie far ahead of the host's.
class SiteChannel : public testing::Test, EventSink {
 protected:
  SiteChannel() {
    channel.set_outputs({}, &server, false);
    channel.set_freshness({.out_of_touch_since = kNever});
  }

  void report(Event /*event*/) override {}
  void play(const std::string& feed, Duration until, bool is_late = false) {
    // So that the server's queue has room for a whole test.
    sources[feed].fps = 20;
    sources[feed].keyframe_every = 20;
    for (Duration time{}; time < until;) {
      const auto frame = std::make_shared<const Frame>(sources[feed].next());
      time = frame->capture.time_since_epoch();
      channel.write(feed, {.frame = frame, .due = start + time, .is_late = is_late});
    }
  }
  auto get(const std::string& file, const std::string& headers = "")
      -> decltype(std::declval<TestClient>().get("")) {
    return TestClient(server.address()).get(path + file, headers);
  }
  bool playlist_has(const std::string& text) {
    return eventually([&] { return get("live.m3u8").body.find(text) != std::string::npos; });
  }

  const std::string token = "first-token-0123456789";
  const std::string path = "/" + token + "/feeds/channel/";
  const LocalTime start = local_now() + 1h;
  std::map<std::string, TestSource> sources;
  ViewerServer server{{.listen = kAnyLoopbackPort, .access = {.tokens = {token}}, .threads = 1}};
  ChannelOutputs channel{*this};
};

TEST_F(SiteChannel, ItsPlaylistEndsWithItsMatchAndBeginsAgainWithTheNext) {
  channel.set_schedule({{kStart, "a", kStart + 10500ms}, {kStart + 60s, "a"}});
  play("a", 12s);
  channel.advance(start + 12s);
  channel.advance(start + 12010ms);
  EXPECT_TRUE(playlist_has("HINT"));
  channel.advance(start + 17s);
  channel.advance(start + 17010ms);
  EXPECT_TRUE(playlist_has("#EXT-X-ENDLIST"));
  channel.advance(start + 48s);
  channel.advance(start + 56s);
  EXPECT_EQ(get("live.m3u8").status, 404);
  channel.advance(start + 57s);
  // No real time has passed, so the server's thread may not have let the last match go yet.
  EXPECT_TRUE(eventually([&] { return get("live.m3u8").status == 503; }));
  play("a", 70s);
  EXPECT_TRUE(playlist_has("HINT"));
}

TEST_F(SiteChannel, AWithdrawalShutsItsViewersOutAtOnce) {
  channel.set_schedule({{kStart, "a"}});
  play("a", 10s);
  EXPECT_TRUE(playlist_has("HINT"));
  channel.set_schedule({{kStart, "a", kStart + 10s, true}});
  channel.advance(start + 11s);
  channel.advance(start + 11010ms);
  EXPECT_EQ(get("live.m3u8").status, 404);
}

TEST_F(SiteChannel, ItsViewersAreCountedAndToldThatItIsCutOff) {
  channel.set_schedule({{kStart, "a"}});
  play("a", 10s);
  EXPECT_TRUE(playlist_has("HINT"));
  TestClient viewer(server.address());
  viewer.get(path + "live.m3u8");
  EXPECT_TRUE(eventually([&] { return channel.viewers_of("a").viewers == 1; }));
  EXPECT_EQ(channel.viewers_of("b").viewers, 0U);
  channel.note_stall(start + 10s, "b", Cause::kCutOff);
  EXPECT_EQ(get("live.m3u8", "Lockstep-Gaps: refuse\r\n").status, 200);
  channel.note_stall(start + 10s, "a", Cause::kCutOff);
  EXPECT_EQ(get("live.m3u8", "Lockstep-Gaps: refuse\r\n").status, 503);
}

TEST_F(SiteChannel, AStallAcrossACutLosesNoFrameWhicheverFeedComesFirst) {
  channel.set_schedule({{{}, "a"}, {kStart + 4500ms, "b"}, {kStart + 6500ms, "a"}});
  for (const char* feed : {"a", "b"}) play(feed, 4s);
  channel.advance(start + 4s);
  channel.advance(start + 8s);
  for (const char* feed : {"b", "a"}) play(feed, 8s, true);
  channel.advance(start + 8020ms);
  const auto receipts = channel.take_receipts();
  ASSERT_EQ(receipts.size(), 3U);
  EXPECT_THAT(receipts[2].second.message, testing::HasSubstr("cut to a"));
  play("a", 9s);
  EXPECT_TRUE(playlist_has("DISCONTINUITY\n"));
  // Each feed has played right up to the other's keyframe, on the second.
  EXPECT_THAT(get("live.m3u8").body, testing::Not(testing::ContainsRegex("EXTINF:0\\.[0-8]")));
}

TEST_F(SiteChannel, ItsViewersAreBilledForOneFeedThoughItHasNoOutput) {
  channel.set_schedule({{kStart, "a"}});
  play("a", 10s);
  EXPECT_TRUE(playlist_has("HINT"));
  const auto only_taker_is = [&](const std::string& feed, std::string_view name) {
    return eventually([&] {
      get("live.m3u8");
      std::vector<OutputDeliveries> all;
      channel.take_deliveries(feed, all);
      return all.size() == 1 && all[0].output == name;
    });
  };
  EXPECT_TRUE(only_taker_is("a", "channel viewers"));
  EXPECT_TRUE(only_taker_is("b", kStandingBy));
  EXPECT_TRUE(only_taker_is("a", "channel viewers")) << "it closes between two frames";
}

TEST_F(SiteChannel, ItsWaitForAFirstKeyframeIsNoLoss) {
  channel.set_schedule({{kStart + 100ms, "a"}});
  sources["a"].fps = 20;
  sources["a"].keyframe_every = 20;
  for (int skipped = 0; skipped < 5; ++skipped) sources["a"].next();
  play("a", 5s);
  ASSERT_TRUE(playlist_has("HINT"));
  // A viewer counts only while its connection is open.
  TestClient viewer(server.address());
  viewer.get(path + "live.m3u8");
  ASSERT_TRUE(eventually([&] { return channel.viewers_of("a").viewers > 0; }));
  std::vector<OutputDeliveries> all;
  channel.take_deliveries("a", all);
  ASSERT_FALSE(all.empty());
  EXPECT_EQ(std::ranges::count(all[0].frames, false, &FrameFate::taken), 0) << "the wait is billed";
}

}  // namespace
}  // namespace lockstep
