// Reads RIST. librist repairs and orders the packets; what it gives up on shows in their numbers.

#include <map>
#include <memory>
#include <utility>

#include "core/input/rtp_unwrapper.h"
#include "core/input/sender_lock.h"
#include "os/io/backlog.h"
#include "os/io/readers.h"
#include "os/io/rist_link.h"
#include "os/net/os_clock.h"

namespace lockstep::io {
namespace {

constexpr size_t kMostFlows = 64;

struct FreeBlock {
  void operator()(rist_data_block* block) const { rist_receiver_data_block_free2(&block); }
};
using Block = std::unique_ptr<rist_data_block, FreeBlock>;

/// Null if none comes for a moment.
Block read_block(const RistLink& link) {
  rist_data_block* block = nullptr;
  if (rist_receiver_data_read2(link.context(), &block, Backlog::kPatience / 1ms) < 0) {
    throw std::runtime_error("cannot read");
  }
  return Block(block);
}

}  // namespace

void read_rist(const StreamUrl& url, Worker& worker, const ChunkHandler& deliver) {
  RistLink link(url, RistLink::Role::kReceiver);
  RtpUnwrapper unwrapper(deliver);
  SenderLock lock([&unwrapper](Chunk chunk) { unwrapper.add(std::move(chunk)); });
  std::map<std::uint32_t, std::uint16_t> next_of_flow;
  Backlog backlog(local_now());
  while (!worker.stopping()) {
    const Block block = read_block(link);
    const LocalTime now = local_now();
    block ? backlog.note_awake(now) : backlog.note_empty(now);
    if (block) {
      const auto* bytes = static_cast<const std::uint8_t*>(block->payload);
      if (next_of_flow.size() > kMostFlows) next_of_flow.clear();
      std::uint16_t& next = next_of_flow.try_emplace(block->flow_id, block->seq).first->second;
      const std::uint16_t lost = block->seq - std::exchange(next, block->seq + 1);
      // A flow is one run of one sender, wherever it comes from.
      lock.add(Address::v4(block->flow_id, 0), {.arrived = now,
                                                .doubt = backlog.doubt(now),
                                                .bytes{bytes, bytes + block->payload_len},
                                                .lost = lost,
                                                .under_way = true});
    }
    lock.advance(now);
    unwrapper.advance(now);
    worker.report_working(link.connected() ? "connected" : link.describe());
    if (lock.take_warning()) worker.warn("ignoring a second sender while the first sends");
    link.pass_on_complaints(worker);
  }
}

}  // namespace lockstep::io
