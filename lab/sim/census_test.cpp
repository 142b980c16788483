#include "lab/sim/census.h"

#include <gtest/gtest.h>

#include "core/host/messages.h"
#include "core/telemetry/messages.h"
#include "core/tree/routes.h"

namespace lockstep::lab {
namespace {

TEST(Census, EachMessageOfABundleCountsAndARoutedOneAsWhatItCarries) {
  Bytes routed = encode_message(TreeMessage::kUp, UpHead{});
  Writer(routed).raw(encode_message(TelemetryMessage::kReport, NodeReport{}));
  Bytes bundle = encode(HostMessage::kBundle);
  for (const Bytes& message : {routed, encode_message(TreeMessage::kProbe, Probe{}),
                               encode_message(TreeMessage::kProbe, Probe{})}) {
    Writer writer(bundle);
    writer.put(static_cast<std::uint16_t>(kFeedTagBytes + message.size()));
    writer.raw(prefix_of(FeedTag{7}));
    writer.raw(message);
  }
  Census census;
  census.count(bundle);
  census.count(encode(FeedMessage::kData));

  const MessageReport report = census.report("edge", 1, 500ms);
  EXPECT_EQ(report.datagrams, 4);
  EXPECT_EQ(report.beside_feed.messages, 6);
  EXPECT_EQ(report.kinds.at("probes").messages, 4);
  EXPECT_EQ(report.kinds.at("reports").messages, 2);
}

}  // namespace
}  // namespace lockstep::lab
