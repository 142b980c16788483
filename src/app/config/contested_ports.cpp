#include "app/config/contested_ports.h"

#include <fmt/format.h>

namespace lockstep {

std::string port_objection(const StreamUrl& url, std::span<const StreamUrl> others) {
  for (const StreamUrl& other : others) {
    const std::optional<int> port = &other != &url ? url.port_contested_with(other) : std::nullopt;
    if (!port) continue;
    const bool may_share = url.is_srt_listener() && other.is_srt_listener() && !url.is_hub_stream;
    return fmt::format("{} and {} {} {}; give each its own port, or its own address in numbers{}",
                       other.name, url.name, kCannotShare, *port,
                       may_share ? ", or else its own streamid, with the same address, interface, "
                                   "pbkeylen, ttl, tos and socket buffers"
                                 : "");
  }
  return {};
}

std::string leave_out_contested(Config& config) {
  std::vector<std::vector<StreamUrl>*> lists{&config.channel.outputs};
  for (FeedConfig& feed : config.feeds) lists.insert(lists.end(), {&feed.inputs, &feed.outputs});
  std::vector<StreamUrl> all;
  for (const auto* list : lists) all.insert(all.end(), list->begin(), list->end());
  std::string first;
  for (const StreamUrl& url : all) {
    const std::string objection = port_objection(url, all);
    if (objection.empty()) continue;
    if (first.empty()) first = objection;
    for (auto* list : lists) std::erase(*list, url);
  }
  config.has_left_some_out |= !first.empty();
  return first;
}

}  // namespace lockstep
