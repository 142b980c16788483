#include "core/node/slate_gate.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(SlateGate, BarsTheMatchOfASourceThatMissedTheCommand) {
  const FeedTime given{1h};
  const Frame match{.capture = given + 5s};
  SlateGate gate;
  gate.note_command(given, true);
  gate.note_command(given + 6s, true);
  EXPECT_TRUE(gate.bars(match, {.slate = SlateState::kDown}));
  // It has only fallen back to its slate meanwhile.
  EXPECT_TRUE(gate.bars(match, {.slate = SlateState::kDown, .slate_until = given + 4s}));
  EXPECT_TRUE(gate.bars(match, {.slate = SlateState::kHeld, .slate_until = given + 6s}));
  EXPECT_FALSE(gate.bars({.capture = given + 300ms}, {.slate = SlateState::kDown}));
  EXPECT_FALSE(gate.bars(match, {.slate = SlateState::kNoClip}));
  EXPECT_FALSE(gate.bars(match, {.slate = SlateState::kDown, .slate_until = given + 4s}));
  gate.note_command(given + 7s, false);
  EXPECT_FALSE(gate.bars(match, {.slate = SlateState::kDown}));
}

}  // namespace
}  // namespace lockstep
