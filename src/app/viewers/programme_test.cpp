#include "app/viewers/programme.h"

#include <gmock/gmock.h>

#include "core/hls/test_source.h"
#include "core/ts/test_stream.h"

namespace lockstep {
namespace {

using testing::ElementsAre;
using testing::HasSubstr;

class Programme : public testing::Test {
 protected:
  Programme() {
    TestSource source;
    Cataloguer cataloguer;
    for (int count = 0; count < 130; ++count) {
      if (const auto catalog = cataloguer.add(source.next()).catalog) model = *catalog;
    }
    shared.change([this](Lineup& lineup) {
      for (const std::string name : {"a", "b", "c"}) {
        lineup.feeds[name] = feeds.emplace_back(std::make_shared<ServedFeed>(name));
        lineup.access.programmes["final"].push_back(name);
      }
    });
  }

  /// Each feed that has a lead of its stamps lists parts for so long.
  void play(Duration time, const std::array<std::optional<Duration>, 3>& leads) {
    for (const LocalTime end = now + time; now < end; now += 200ms) {
      for (size_t index = 0; const std::optional<Duration>& lead : leads) {
        auto catalog = std::make_shared<Catalog>(model);
        catalog->made_at = now;
        // So near the wrap that some leads lie beyond it.
        catalog->description.stamps_lead =
            ts::ticks_between(0, (ts::kTickWrap / 2) + (lead.value_or(0s) / 1us * 27));
        catalog->description.on_slate_for = on_slate_for.at(index);
        if (index == 2) catalog->playlist.target = last_target;
        if (lead) feeds[index]->post({.catalog = catalog});
        ++index;
      }
      watch.review(shared, now);
    }
  }

  [[nodiscard]] std::string playlist() const {
    return multivariant_playlist(renditions_of(shared.get()->select({.programme = "final"}).feeds),
                                 {}, false);
  }

  [[nodiscard]] std::string offered() const {
    std::string names;
    for (const auto& feed : feeds) {
      if (playlist().find("/feeds/" + feed->name + "/") != std::string::npos) names += feed->name;
    }
    return names;
  }

  Catalog model;
  std::array<std::optional<Duration>, 3> on_slate_for;
  std::chrono::seconds last_target = 2s;
  SharedLineup shared;
  std::vector<std::shared_ptr<ServedFeed>> feeds;
  ts::EventCollector events;
  ProgrammeWatch watch{&events};
  LocalTime now{1000s};
};

TEST_F(Programme, LeavesOutAFeedOnlyWhileItHasStoppedAndOthersGoOn) {
  play(5s, {0s, 0s, 0s});
  play(20s, {});
  EXPECT_EQ(offered(), "abc");
  play(1s, {0s, 0s, 0s});
  play(2s, {std::nullopt, 0s, 0s});
  EXPECT_EQ(offered(), "bc");
  EXPECT_TRUE(feeds[0]->is_left_behind && !feeds[1]->is_left_behind);
  EXPECT_THAT(events.lines(), ElementsAre());
  play(20s, {std::nullopt, 0s, 0s});
  EXPECT_THAT(events.lines(), ElementsAre(HasSubstr("final leaves out a, which has stopped")));
  play(200ms, {0s, 0s, 0s});
  EXPECT_EQ(offered(), "abc");
  EXPECT_FALSE(feeds[0]->is_left_behind);
}

TEST_F(Programme, OffersTheFeedsWhoseStampsMostShareAndWarnsOfTheRest) {
  play(5s, {-300ms, 0s, 400ms});
  EXPECT_EQ(offered(), "abc");
  play(5s, {-2s, 0s, 400ms});
  EXPECT_EQ(offered(), "bc");
  EXPECT_THAT(events.lines(),
              ElementsAre(HasSubstr("leaves out a, whose time stamps are 2.0 s from those of b")));
  play(5s, {-2s, 1h, 400ms});
  EXPECT_EQ(offered(), "a");
  play(5s, {std::nullopt, 1h, 400ms});
  EXPECT_EQ(offered(), "b");
}

TEST_F(Programme, LeavesOutAFeedOnItsSlateOnlyWhileAnotherHasTheMatch) {
  on_slate_for = {1s, 2s};
  play(5s, {1h, 1h, 0s});
  EXPECT_EQ(offered(), "c");
  EXPECT_TRUE(!feeds[0]->is_left_behind && feeds[1]->is_left_behind);
  EXPECT_EQ(events.count("which shows its slate"), 2);
  on_slate_for[2] = 1s;
  play(1s, {1h, 1h, 1h});
  EXPECT_EQ(offered(), "abc");
}

TEST_F(Programme, WarnsOfTargetDurationsThatDiffer) {
  last_target = 4s;
  play(9s, {0s, 0s, 0s});
  EXPECT_EQ(offered(), "abc");
  EXPECT_THAT(events.lines(),
              ElementsAre(HasSubstr("c has a target duration of 4 s and a of 2 s")));
}

TEST_F(Programme, DescribesEachRendition) {
  model.description = {.video = {"HEVC", "hvc1.2.4.H153.90"},
                       .sound = {"E-AC-3", "ec-3"},
                       .format = VideoFormat{.width = 3840, .height = 2160, .transfer = 18},
                       .frame_rate = 60e3 / 1001,
                       .rates = {30e6, 25e6}};
  play(1s, {0s});
  EXPECT_EQ(
      playlist(),
      "#EXTM3U\n#EXT-X-STREAM-INF:BANDWIDTH=30000000,AVERAGE-BANDWIDTH=25000000,"
      "CODECS=\"hvc1.2.4.H153.90,ec-3\",RESOLUTION=3840x2160,FRAME-RATE=59.940,VIDEO-RANGE=HLG\n"
      "../../feeds/a/live.m3u8?rendition=1\n");
  model.description.video.codec.clear();
  play(1s, {0s});
  EXPECT_THAT(playlist(), testing::Not(HasSubstr("CODECS")));
}

}  // namespace
}  // namespace lockstep
