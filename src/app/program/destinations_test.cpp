#include "app/program/destinations.h"

#include <gmock/gmock.h>

#include "core/hls/test_source.h"
#include "os/http/test_client.h"

namespace lockstep {
namespace {

/// A match has ended at `end`, and the right to the next one has begun.
class NextMatch : public testing::Test, EventSink {
 protected:
  NextMatch() {
    destinations.set_viewers(server, "final");
    destinations.open();
    play(1 + 120 + 1);
    destinations.finish(end);
    destinations.open();
    EXPECT_TRUE(eventually([&] { return get("live.m3u8").body.ends_with("#EXT-X-ENDLIST\n"); }));
  }

  void report(Event /*event*/) override {}
  void play(int frames) {
    for (int frame = 0; frame < frames; ++frame) {
      const LocalTime now = local_now();
      destinations.play(now, 0s, {{std::make_shared<const Frame>(source.next()), now, now + 1h}});
    }
  }
  auto get(const std::string& file, const std::string& headers = "")
      -> decltype(std::declval<TestClient>().get("")) {
    return TestClient(server.address()).get("/" + token + "/feeds/final/" + file, headers);
  }

  const std::string token = "first-token-0123456789";
  const LocalTime end = local_now();
  TestSource source;
  ViewerServer server{{.listen = kAnyLoopbackPort, .access = {.tokens = {token}}, .threads = 1}};
  Destinations destinations{"main", *this, nullptr};
};

TEST_F(NextMatch, LeavesViewersTheirTimeToPlayTheLastToItsEnd) {
  play(10 * 60);
  EXPECT_TRUE(eventually([&] { return get("live.m3u8").body.find("HINT") != std::string::npos; }));
  destinations.tick(end + 29s);
  EXPECT_EQ(get(source.name(1)).status, 200);
  destinations.tick(end + 30s);
  EXPECT_EQ(get(source.name(1)).status, 404);
  EXPECT_EQ(get("live.m3u8").status, 200);
}

TEST_F(NextMatch, AnEdgeThatGetsNoneOfItDoesNotSayThatItHasEnded) {
  destinations.tick(end + 4s);
  EXPECT_EQ(get("live.m3u8").status, 200);
  // HLS has an ended playlist ignore a blocking reload, but a proxy can still try another edge.
  const std::string far_ahead = "live.m3u8?_HLS_msn=999999999999999";
  EXPECT_TRUE(get(far_ahead).body.ends_with("#EXT-X-ENDLIST\n"));
  EXPECT_EQ(get(far_ahead, "Lockstep-Gaps: refuse\r\n").status, 503);
  destinations.tick(local_now() + 5s);
  EXPECT_EQ(get("live.m3u8").status, 503);
  EXPECT_EQ(get(source.name(1)).status, 200);
}

TEST_F(NextMatch, ItsPlaylistWaitsForNoPastThatNoEdgeHas) {
  const auto lists = [&](const Frame& frame) {
    return eventually([&] {
      const std::string name = source.name(marks_of(frame).value().segment - 1);
      return get("live.m3u8", "Lockstep-Gaps: refuse\r\n").body.find(name) != std::string::npos;
    });
  };
  destinations.open(/*has_right_just_begun=*/true);
  play(150);
  EXPECT_TRUE(lists(source.next()));

  destinations.note_stall(0s, Cause::kSourceSilent);
  for (int frame = 0; frame < 900; ++frame) source.next();
  play(120);
  EXPECT_TRUE(lists(source.next()));
}

TEST_F(NextMatch, AWithdrawalEndsBoth) {
  EXPECT_EQ(get(source.name(1)).status, 200);
  destinations.close();
  destinations.open();
  EXPECT_EQ(get(source.name(1)).status, 404);
  EXPECT_EQ(get("live.m3u8").status, 503);
}

}  // namespace
}  // namespace lockstep
