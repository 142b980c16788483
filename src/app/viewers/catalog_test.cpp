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

}  // namespace
}  // namespace lockstep
