#include "os/io/backlog.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

constexpr LocalTime kStart{5s};

TEST(Backlog, WhatIsInThePipeAfterAFreezeMayHaveWaitedAllThroughIt) {
  Backlog backlog(kStart);
  EXPECT_EQ(backlog.doubt(kStart + 10ms), 0s);
  backlog.note_awake(kStart + 2s);
  EXPECT_EQ(backlog.doubt(kStart + 2s), 2s);
  backlog.note_empty(kStart + 2010ms);
  EXPECT_EQ(backlog.doubt(kStart + 2020ms), 0s);
}

TEST(Backlog, AWriterThatFrozeTooHasLeftNone) {
  Backlog backlog(kStart);
  backlog.note_empty(kStart + 2s);
  EXPECT_EQ(backlog.doubt(kStart + 2001ms), 0s);
}

TEST(Backlog, EndsThoughThePipeIsNeverEmptyForLong) {
  Backlog backlog(kStart);
  for (LocalTime now = kStart + 2s; now < kStart + 3s; now += 1ms) backlog.note_awake(now);
  EXPECT_EQ(backlog.doubt(kStart + 3s), 0s);
}

}  // namespace
}  // namespace lockstep::io
