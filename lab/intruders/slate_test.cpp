// Black and silence, whose frames travel several to a packet, in virtual time.

#include <gmock/gmock.h>

#include "lab/intruders/cluster.h"

namespace lockstep::test {
namespace {

TEST(Slate, ASupplierThatBringsAllOfATinyFeedIsKept) {
  Cluster cluster(4);
  cluster.source.encoding = false;
  ts::TestStream black({.picture_bytes = 20, .keyframe_bytes = 100});
  for (const LocalTime start = cluster.network.now; black.time() < 20s;) {
    const Bytes frame = black.next_frame();
    const LocalTime now = cluster.network.now;
    for (size_t at = 0; at < frame.size(); at += ts::kPacketBytes) {
      const ByteView packet = ByteView(frame).subspan(at, ts::kPacketBytes);
      const ts::Pid pid = ts::Packet(packet).pid();
      if (pid != ts::TestStream::kAudioPid && pid != ts::TestStream::kPrivatePid)
        cluster.source.node.feed()->input().handle_bytes(now, now, packet);
    }
    cluster.network.run_for(start + black.time() - now);
  }
  for (const VirtualNode* edge : cluster.edges) {
    EXPECT_GT(edge->played.size(), 15 * 60);
    EXPECT_THAT(edge->log(), testing::Not(testing::HasSubstr("brings too little")));
  }
}

}  // namespace
}  // namespace lockstep::test
