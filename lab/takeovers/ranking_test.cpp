// Each source's encoder loses and regains its pictures, while the sources part, freeze and restart.
// Once that is over, one source must keep the lead, and it must have pictures if either has.

#include <gmock/gmock.h>

#include "core/ts/picture_stamp.h"
#include "lab/takeovers/test_studio.h"

namespace lockstep::test::studio {
namespace {

ts::TestStreamShape shape_of(std::uint64_t seed, std::chrono::seconds first_stamp) {
  return {.first_dts = first_stamp.count() * ts::kTicksPerSecond,
          .frame_ticks = ts::kTicksPerSecond / 25,
          .picture_bytes = 900,
          .keyframe_bytes = 3000,
          .seed = seed};
}

class TwoCameras {
 public:
  TwoCameras(std::uint64_t seed, bool is_one_encoder) : studio(seed, shape_of(1, 10s)) {
    if (!is_one_encoder) studio.ways[1].encoder = &second_;
    for (Way& way : studio.ways) way.lags = {0s};
    for (size_t place = 0; place < Studio::kHosts; ++place) studio.start(place);
    run_for(8s);
  }

  Encoder& encoder_of(size_t source) { return *studio.ways.at(source).encoder; }
  void run_for(Duration span) {
    studio.run_for(span);
    second_.frame((studio.network.now - second_.start) / kPictureTime);
  }
  void note(const std::string& what) {
    story_ += fmt::format("{:.2f} {}\n", to_seconds(studio.network.now - second_.start), what);
  }
  [[nodiscard]] size_t epochs() const {
    size_t count = 0;
    for (const size_t source : {0, 1})
      count += std::ranges::count(studio.hosts.at(source)->events, "epoch", &Event::name);
    return count;
  }
  /// The fewest that an edge plays in the next 2 s.
  size_t count_pictures() {
    for (const auto& host : studio.hosts) host->shown.clear();
    run_for(2s);
    const auto count_at = [this](size_t edge) -> size_t {
      return std::ranges::count_if(studio.hosts.at(edge)->shown, [](const auto& shown) {
        return ts::picture_stamp(shown.frame->bytes).has_value();
      });
    };
    return std::min(count_at(Studio::kFirstEdge), count_at(Studio::kFirstEdge + 1));
  }
  [[nodiscard]] std::string story() const {
    return story_ + "== first\n" + studio.hosts[0]->log() + "== standby\n" + studio.hosts[1]->log();
  }

  Studio studio;

 private:
  Encoder second_{studio.network.now, shape_of(2, 2h)};
  std::string story_;
};

void disturb(TwoCameras& set, Random& random) {
  Studio& studio = set.studio;
  const size_t source = random.below(2);
  const Duration span = std::chrono::milliseconds(300 + random.below(3000));
  const auto switch_camera = [&] {
    const size_t camera = random.below(2);
    bool& has_video = set.encoder_of(camera).has_video;
    has_video = !has_video;
    set.note(fmt::format("camera {} is {}", camera, has_video ? "back" : "lost"));
  };
  const size_t kind = random.below(4);
  set.note(fmt::format("source {} {}", source,
                       std::array{"goes on", "is cut off", "freezes", "stops"}.at(kind)));
  if (kind == 1) studio.parted = {source};
  if (kind == 2) studio.hosts.at(source)->frozen_until = studio.network.now + span;
  if (kind == 3) studio.hosts.at(source).reset();
  const Duration before = span * random.below(100) / 100;
  set.run_for(before);
  if (kind == 0 || random.chance(0.7)) switch_camera();
  set.run_for(span - before);
  studio.parted = {};
  if (kind == 3) studio.start(source);
  set.note("it is back");
}

class Ranking : public testing::TestWithParam<int> {};
INSTANTIATE_TEST_SUITE_P(Seeds, Ranking, testing::Range(0, 24));

TEST_P(Ranking, LeavesTheLeadWithASourceThatHasPictures) {
  Random random(mix(GetParam()));
  TwoCameras set(GetParam(), /*is_one_encoder=*/GetParam() % 4 == 0);
  set.studio.network.one_way = std::chrono::milliseconds(2 + random.below(70));
  for (int round = 0; round < 3 && !HasFailure(); ++round) {
    const size_t at_start = set.epochs();
    disturb(set, random);
    set.run_for(18s);
    const size_t settled = set.epochs();
    EXPECT_LE(settled, at_start + 6) << set.story();
    const bool has_any = set.encoder_of(0).has_video || set.encoder_of(1).has_video;
    EXPECT_GE(set.count_pictures(), has_any ? 49 : 0) << set.story();
    EXPECT_EQ(set.epochs(), settled) << set.story();
  }
}

TEST(TwoEncoders, TheStandbyLeadsIfTheFirstHasHadNoPicturesSinceItsStart) {
  TwoCameras set(1, /*is_one_encoder=*/false);
  for (auto& host : set.studio.hosts) host.reset();
  set.encoder_of(0).has_video = false;
  set.run_for(1s);
  for (size_t place = 0; place < Studio::kHosts; ++place) set.studio.start(place);
  set.run_for(20s);
  EXPECT_GE(set.count_pictures(), 49) << set.story();
}

TEST(OneEncoder, ThatRegainsItsPicturesCausesNoTakeoverByAStandbyThatHasSeenNone) {
  TwoCameras set(1, /*is_one_encoder=*/true);
  set.studio.hosts[1].reset();
  set.encoder_of(0).has_video = false;
  set.run_for(15s);
  set.studio.start(1);
  set.run_for(6s);
  set.encoder_of(0).has_video = true;
  set.run_for(6s);
  EXPECT_EQ(std::ranges::count(set.studio.hosts[1]->events, "epoch", &Event::name), 0)
      << set.story();
  EXPECT_EQ(set.studio.leader(), 0);
}

}  // namespace
}  // namespace lockstep::test::studio
