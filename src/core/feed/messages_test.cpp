#include "core/feed/messages.h"

#include <gtest/gtest.h>

namespace lockstep {
namespace {

TEST(LossReports, CarryAnyPatternAcrossTheWrapInPiecesThatFitAPacket) {
  Random random(1);
  for (const double loss : {0.0, 0.01, 0.3, 0.9, 1.0}) {
    const Seq end = kFirstCount + 20'000;
    std::vector<Seq> missing;
    for (Seq seq = kFirstCount; seq < end; ++seq) {
      if (random.chance(loss)) missing.push_back(seq);
    }
    std::vector<Seq> read;
    const std::vector<LossReport> reports = report_losses(StreamTag{1}, missing, end);
    for (const LossReport& report : reports) {
      EXPECT_LE(encode_message(FeedMessage::kOrder, Order{.reports = {report}}).size(),
                kSafeMessageBytes);
      read_losses(report, kFirstCount, end, read);
    }
    EXPECT_EQ(read, missing);
    EXPECT_TRUE(reports.front().is_first);
    EXPECT_TRUE(reports.back().is_last);
    EXPECT_EQ(unwrap(reports.back().to, kFirstCount), end);
  }
}

TEST(LossReports, AHugeRunCostsNoMoreThanTheWindow) {
  const LossReport report{.from = static_cast<std::uint32_t>(kFirstCount),
                          .runs = {1, 0xff, 0xff, 0xff, 0xff, 0x7f}};
  std::vector<Seq> read;
  read_losses(report, kFirstCount, kFirstCount + 10, read);
  EXPECT_EQ(read.size(), 10);
}

TEST(Members, SurviveTheWire) {
  const std::vector<Seq> members{kFirstCount, kFirstCount + 7, kFirstCount + 8, kFirstCount + 255};
  Bytes bytes;
  Writer writer(bytes);
  write_members(writer, members);
  Reader reader(bytes);
  EXPECT_EQ(read_members(reader, kFirstCount), members);
  EXPECT_EQ(kDataHeadBytes + 1 + bytes.size(), kParityHeadBytes);
}

}  // namespace
}  // namespace lockstep
