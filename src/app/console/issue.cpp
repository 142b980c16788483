#include "app/console/issue.h"

#include <fmt/format.h>

#include "core/base/codec.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kWaitForPeers = 5s;

}  // namespace

void issue(const std::filesystem::path& state_dir, const std::vector<ControlRecord>& records,
           const std::string& feed) {
  const std::string remark =
      ask_node(state_dir, {.verb = Verb::kIssue, .records = records, .feed = feed});
  fmt::print("Done: {}.\n{}", describe(records.front()), remark);
  size_t behind = 1;
  size_t peers = 0;
  for (const LocalTime end = local_now() + kWaitForPeers; behind > 0 && local_now() < end;) {
    const std::string answer = ask_node(state_dir, {.verb = Verb::kCountPeersBehind});
    Reader reader(bytes_of(answer));
    reader.get(behind);
    reader.get(peers);
  }
  if (peers == 0) {
    fmt::print("This node is linked to no other yet, and will pass it on when it is.\n");
  } else {
    fmt::print("{} of this node's {} neighbours have confirmed it, and pass it on.\n",
               peers - behind, peers);
  }
}

}  // namespace lockstep
