#include "core/base/invariant.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(Invariant, IsEvaluatedOnlyByABuildThatChecksIt) {
  bool was_evaluated = false;
  const auto holds = [&] { return was_evaluated = true; };
  ENSURE_IN_TESTS(holds(), "it holds");
  EXPECT_EQ(was_evaluated, kChecksInvariants);
}

TEST(Invariant, StopsSuchABuildWithItsWords) {
  const auto break_one = [] { ENSURE_IN_TESTS(false, "a ledger is in order"); };
  if (!kChecksInvariants) return break_one();
  EXPECT_DEATH(break_one(), "invariant_test.cpp:.*a ledger is in order");
}

}  // namespace
}  // namespace lockstep
