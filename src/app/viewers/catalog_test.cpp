#include "app/viewers/catalog.h"

#include <gtest/gtest.h>

#include "core/hls/test_source.h"

namespace lockstep {
namespace {

TEST(Cataloguer, ForgetsOldMediaThoughItsPlaylistIsNeverReadyAgain) {
  TestSource source;
  Cataloguer cataloguer;
  for (int frame = 0; frame <= 3 * 60; ++frame) cataloguer.add(source.next());
  const auto bytes_after = [&](int pairs_of_groups) {
    for (int frame = 0; frame < pairs_of_groups * 120; ++frame) {
      const Frame next = source.next();
      if (frame % 120 >= 60) cataloguer.add(next);
    }
    return cataloguer.kept_bytes();
  };
  const size_t settled = bytes_after(60);
  EXPECT_GT(settled, 0);
  EXPECT_LT(bytes_after(120), settled * 11 / 10);
}

TEST(Cataloguer, AnEdgeThatStartsOnALineThatKeepsFailingStillComesToHaveAPlaylist) {
  TestSource source;
  Cataloguer cataloguer;
  for (int frame = 0; frame < 20 * 60; ++frame) {
    const Frame next = source.next();
    if (frame % (7 * 60) > 3 * 60) cataloguer.add(next);
    if (frame == 7 * 60) {
      EXPECT_FALSE(cataloguer.has_playlist());
    }
  }
  EXPECT_TRUE(cataloguer.has_playlist());
}

TEST(Cataloguer, OnlyAnEdgeThatStartsWithTheFeedsReturnServesItsFirstWholeSegment) {
  for (const bool is_return : {true, false}) {
    TestSource source;
    for (int frame = 0; frame < 5 * 60; ++frame) source.next();
    source.restart_encoder(3s);
    // The encoder's tables are a frame of their own, and its first picture is the discontinuity.
    for (int frame = 0; frame < (is_return ? 1 : 2); ++frame) source.next();
    Cataloguer cataloguer;
    for (int frame = 0; frame < 3 * 60; ++frame) cataloguer.add(source.next());
    EXPECT_EQ(cataloguer.has_playlist(), is_return);
  }
}

TEST(Cataloguer, AFinishedFeedListsItsLastFrameUnderANameThatNoOtherBytesHave) {
  for (int last = 300; last < 365; ++last) {
    TestSource source;
    Cataloguer finishing;
    Cataloguer going_on;
    Frame frame;
    for (int number = 0; number <= last; ++number) {
      frame = source.next();
      finishing.add(frame);
      going_on.add(frame);
    }
    const auto ended = finishing.finish().catalog;
    const Segment& segment = ended->playlist.segments.back();
    EXPECT_TRUE(
        ended->playlist.render().ends_with(segment.name().to_string() + "\n#EXT-X-ENDLIST\n"));
    EXPECT_FALSE(segment.has_gap());
    EXPECT_TRUE(ended->media.contains(segment.name()));
    const MediaName part = segment.name_of_part(segment.parts.size() - 1);
    EXPECT_TRUE(
        text_of(ended->media.at(part).versions->at("").body.bytes).ends_with(text_of(frame.bytes)));

    std::shared_ptr<const Catalog> other;
    for (int more = 0; more < 130; ++more) {
      if (auto catalog = going_on.add(source.next()).catalog) other = catalog;
    }
    EXPECT_FALSE(other->media.contains(segment.name()) || other->media.contains(part));
  }
}

}  // namespace
}  // namespace lockstep
