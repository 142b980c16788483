// Signed tokens, programmes, and what players need to keep in step.

#include <fmt/format.h>
#include <gmock/gmock.h>

#include "app/viewers/viewer_server.h"
#include "core/crypto/primitives.h"
#include "core/hls/test_source.h"
#include "os/http/test_client.h"

namespace lockstep {
namespace {

using testing::HasSubstr;
using testing::Not;

const std::string kKey = "0123456789abcdef0123456789abcdef";
/// The feeds' date, which is not this host's.
constexpr std::int64_t kNow = 2'000'000'000;

std::string signed_with(const std::string& key, const std::string& claim) {
  SecretSeed secret{};
  std::ranges::copy(key, secret.begin());
  return fmt::format("{}~{:02x}", claim, fmt::join(keyed_digest(secret, bytes_of(claim)), ""));
}

std::string token_for(const std::string& names, std::int64_t until = kNow + 600) {
  return signed_with(kKey, fmt::format("{}~{}", names, until));
}

class ViewerAccessTest : public testing::Test {
 protected:
  ViewerAccessTest() {
    server.set_default_feed("hd");
    for (int count = 0; count < 130; ++count) play(kNow);
    EXPECT_TRUE(eventually([&] {
      return hd.status().has_playlist && sd.status().has_playlist && semi.status().has_playlist;
    }));
  }

  void play(std::int64_t date) {
    Frame frame = source.next();
    frame.latency = 1s;
    frame.capture_utc = UtcTime{(date * 1s) - frame.latency};
    for (ViewerFeed* feed : {&hd, &sd, &semi}) feed->publish(std::make_shared<Frame>(frame));
  }

  TestClient::Reply get(const std::string& token, const std::string& path) {
    return TestClient(server.address()).get("/" + token + "/" + path);
  }

  ViewerAccess access{.signing_keys = {"an-older-key-0123456789", kKey},
                      .programmes = {{"final", {"hd", "sd"}}},
                      .delay = 800ms};
  TestSource source;
  ViewerServer server{{.listen = kAnyLoopbackPort, .access = access, .threads = 1}};
  ViewerFeed hd{server, "hd"};
  ViewerFeed sd{server, "sd"};
  ViewerFeed semi{server, "semi"};
};

TEST_F(ViewerAccessTest, ATokenThatOpensslSignedIsTaken) {
  // printf hd~2000000600 | openssl dgst -sha256 -hmac an-older-key-0123456789
  EXPECT_EQ(get("hd~2000000600~224a40b697220bd4f25edbbe0186de3bab287016151fd6369ddd8f5d3d07b08d",
                "live.m3u8")
                .status,
            200);
}

TEST_F(ViewerAccessTest, ATokenOpensTheFeedsThatItNamesAndNoOthers) {
  for (const std::string file : {"live.m3u8", "access", "time", "watch"}) {
    const auto statuses = [&](const std::string& names) {
      std::vector<int> all;
      for (const std::string place : {"", "feeds/sd/", "feeds/semi/", "programmes/final/"}) {
        all.push_back(get(token_for(names), place + file).status);
      }
      return all;
    };
    EXPECT_THAT(statuses("hd"), testing::ElementsAre(200, 401, 401, 401)) << file;
    EXPECT_THAT(statuses("sd,semi"), testing::ElementsAre(401, 200, 200, 401)) << file;
    EXPECT_THAT(statuses("final"), testing::ElementsAre(200, 200, 401, 200)) << file;
    EXPECT_THAT(statuses(""), testing::Each(401)) << file;
  }
}

TEST_F(ViewerAccessTest, ATokenThatIsChangedOrBadlyMadeOpensNothing) {
  const std::string good = token_for("hd");
  for (const std::string& token :
       {"semi," + good, good.substr(0, good.size() - 1), good + "0", good + "~", kKey,
        "hd~2000000601" + good.substr(good.rfind('~')), signed_with("another key", "hd~2000000600"),
        token_for("hd", kNow - 1), token_for("hd", -1), token_for("hd", kNow * 1000),
        signed_with(kKey, "hd~"), signed_with(kKey, "hd~2000000600x"), std::string("~~")}) {
    EXPECT_EQ(get(token, "live.m3u8").status, 401) << token;
  }
}

TEST_F(ViewerAccessTest, AStreamEndsWithItsTokenOrItsKey) {
  TestClient brief(server.address());
  TestClient lasting(server.address());
  brief.ask(fmt::format("/{}/live.ts", token_for("hd", kNow + 100)));
  lasting.ask(fmt::format("/{}/live.ts", token_for("hd")));
  ASSERT_TRUE(eventually([&] { return hd.status().streams == 2; }));
  play(kNow + 100);
  brief.read_to_end();
  EXPECT_TRUE(eventually([&] { return hd.status().streams == 1; }));
  access.signing_keys.pop_back();
  server.set_access(access);
  EXPECT_TRUE(eventually([&] { return hd.status().streams == 0; }));
}

TEST_F(ViewerAccessTest, AProxyMayNotRememberATokenPastItsEnd) {
  EXPECT_THAT(get(token_for("hd"), "access").head, HasSubstr("max-age=10\r"));
  play(kNow);
  // A lane's clock may stand still, and then all of the nine seconds would rightly be left.
  sleep_until(local_now() + 1ms);
  EXPECT_THAT(get(token_for("hd", kNow + 9), "access").head,
              testing::ContainsRegex("max-age=[0-8]\r"));
}

TEST_F(ViewerAccessTest, TheSourcesDateJudgesTokensBeforeAFeedHasPlayed) {
  server.note_date(local_now(), UtcTime{kNow * 1s});
  const ViewerFeed next_match(server, "hd");
  EXPECT_EQ(get(token_for("hd", kNow - 1), "access").status, 401);
  server.note_date(local_now(), UtcTime{1000s});
  EXPECT_NE(get(token_for("hd", 5000), "access").status, 401);
}

TEST_F(ViewerAccessTest, AProgrammeListsItsRenditions) {
  const std::string token = token_for("final");
  EXPECT_THAT(get(token, "programmes/final/live.m3u8").body,
              testing::MatchesRegex("#EXTM3U\n(#EXT-X-STREAM-INF:BANDWIDTH=[1-9][0-9]{4,},"
                                    "AVERAGE-BANDWIDTH=[1-9][0-9]{4,},FRAME-RATE=60.000\n"
                                    "../../feeds/[hs]d/live.m3u8[?]rendition=1\n){2}"));
  EXPECT_THAT(get(token, "programmes/final/~monitor/live.m3u8").body,
              HasSubstr("\n../../../feeds/sd/~monitor/live.m3u8"));
  EXPECT_EQ(get(token, "programmes/other/live.m3u8").status, 404);
}

TEST_F(ViewerAccessTest, TheTimeIsTheFeedsAndIsNeverCached) {
  const LocalTime due = local_now() - 1h;
  hd.publish(std::make_shared<Frame>(Frame{.capture_utc = UtcTime{1000s}}), due);
  const TestClient::Reply reply = get(token_for("hd"), "time");
  const double told_ms = std::stod(reply.body.substr(reply.body.find(':') + 1));
  EXPECT_GE(told_ms, 4'600'000);
  EXPECT_LE(told_ms, 1'000'001 + to_ms(local_now() - due));
  EXPECT_THAT(reply.body, HasSubstr("\"delay_ms\": 800}"));
  EXPECT_THAT(reply.head, HasSubstr("Cache-Control: no-store"));
}

TEST(ViewerAccess, ASigningKeyIsNoTokenAndIsNeverQuoted) {
  EXPECT_THAT((ViewerAccess{.tokens = {kKey}, .signing_keys = {kKey}}.problem()),
              HasSubstr("also a token"));
  EXPECT_THAT(ViewerAccess{.signing_keys = {"short"}}.problem(),
              testing::AllOf(HasSubstr("signing key 1"), Not(HasSubstr("short"))));
}

}  // namespace
}  // namespace lockstep
