#include "os/io/lent_socket.h"

#include <gtest/gtest.h>

namespace lockstep::io {
namespace {

constexpr LocalTime kStart{1h};

TEST(LentSocket, GoesBackToItsLegWhenTheFeedsThreadStalls) {
  LentSocket socket;
  EXPECT_FALSE(socket.read(kStart));
  EXPECT_FALSE(socket.is_being_read(kStart));
  const LentSocket::Loan loan(socket, [] { return true; });
  EXPECT_FALSE(socket.read(kStart));
  EXPECT_TRUE(socket.is_being_read(kStart + 10ms));
  EXPECT_FALSE(socket.is_being_read(kStart + LentSocket::kLongestRest));
}

TEST(LentSocket, LeavesAFloodToItsLeg) {
  LentSocket socket;
  int reads = 0;
  const LentSocket::Loan loan(socket, [&] { return ++reads > 1; });
  EXPECT_TRUE(socket.read(kStart));
  EXPECT_FALSE(socket.read(kStart + 1s));
  EXPECT_FALSE(socket.is_being_read(kStart + 1s));
  EXPECT_EQ(reads, 1);
  EXPECT_FALSE(socket.read(kStart + 1min));
  EXPECT_TRUE(socket.is_being_read(kStart + 1min));
}

}  // namespace
}  // namespace lockstep::io
