#include "core/hls/channel_marks.h"

#include <gmock/gmock.h>

#include "core/hls/packager.h"
#include "core/hls/test_source.h"

namespace lockstep {
namespace {

using Step = ChannelMarks::Step;

struct ChannelOrigin {
  void add(const Frame& frame, const Turn& turn, Step step = Step::kGoOn) {
    packager.add(marks.remark(frame, turn, step).value());
  }
  [[nodiscard]] const Playlist& playlist() const { return packager.playlist(); }

  ChannelMarks marks;
  Packager packager;
};

TEST(ChannelMarks, ThePlaylistRunsOnAcrossAMarkedCutAndARestartedTwinAgrees) {
  const Turn first{{}, "a"};
  const Turn second{UtcTime{1'800'000'004s}, "b"};
  // Of these two keyframes, only the first begins a segment.
  for (const int cut : {1201, 1231}) {
    TestSource a;
    TestSource b;
    a.keyframe_every = b.keyframe_every = 30;
    ChannelOrigin steady;
    for (int frame = 0; frame < 260; ++frame) steady.add(a.next(), first);
    for (int frame = 0; frame < cut; ++frame) b.next();
    steady.add(b.next(), second, Step::kCut);
    ChannelOrigin restarted;
    restarted.marks.recall(steady.marks.leads());
    for (int index = 0; index < 200; ++index) {
      const Frame frame = b.next();
      steady.add(frame, second);
      if (index > 70) restarted.add(frame, second);
    }
    EXPECT_THAT(steady.playlist().render(), testing::HasSubstr("#EXT-X-DISCONTINUITY\n"));
    EXPECT_THAT(steady.playlist().render(), testing::Not(testing::HasSubstr("GAP")));
    const auto& segments = steady.playlist().segments;
    EXPECT_EQ(segments.back().number - segments.front().number + 1, segments.size());
    EXPECT_EQ(restarted.playlist().next_part(), steady.playlist().next_part());
  }
}

TEST(ChannelMarks, TheTargetNeverFallsBelowASegmentThatIsListed) {
  TestSource a;
  TestSource b;
  a.keyframe_every = 240;
  ChannelOrigin origin;
  for (int frame = 0; frame < 1000; ++frame) origin.add(a.next(), {{}, "a"});
  for (int frame = 0; frame < 1201; ++frame) b.next();
  for (int frame = 0; frame < 2400; ++frame) {
    origin.add(b.next(), {UtcTime{1'800'000'020s}, "b"}, frame == 0 ? Step::kCut : Step::kGoOn);
    for (const Segment& segment : origin.playlist().segments)
      ASSERT_LE(segment.duration(), origin.playlist().target);
  }
  EXPECT_EQ(origin.playlist().target, 2s);
}

}  // namespace
}  // namespace lockstep
