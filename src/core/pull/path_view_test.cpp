#include "core/pull/path_view.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(PathView, AServerThatAnswersIsNotSilentHoweverLongItWas) {
  for (const int unanswered : {100, 33'000, 65'530, 65'536, 100'000}) {
    PathView meter;
    LocalTime now{};
    Probe probe;
    for (int sent = 0; sent < unanswered; ++sent) meter.send(now += 100ms, probe);
    EXPECT_TRUE(meter.has_missed(now, 8)) << unanswered;
    meter.answer(now + 20ms, {.number = probe.number}, std::nullopt);
    EXPECT_FALSE(meter.has_missed(now + 1s, 1)) << unanswered;
  }
}

}  // namespace
}  // namespace lockstep
