#include "app/program/moved_receivers.h"

namespace lockstep {

void move_receivers(const Config& config, ChannelOutputs& channel,
                    const std::map<std::string, Destinations*>& feeds) {
  // The channel goes by the empty name here.
  std::map<std::string, std::vector<StreamUrl>> urls{{"", config.channel.outputs}};
  std::vector<StreamUrl> all = config.channel.outputs;
  for (const FeedConfig& feed : config.feeds) {
    urls[feed.settings.name] = feed.outputs;
    std::ranges::copy(feed.outputs, std::back_inserter(all));
  }
  const auto for_each = [&](const auto& use) {
    channel.with_outputs(std::bind_front(use, std::string()));
    for (const auto& [name, feed] : feeds) feed->with_outputs(std::bind_front(use, name));
  };
  std::map<std::string, Outputs::Moves> moves;
  for_each([&](const std::string& name, Outputs& outputs) {
    outputs.give_up(urls[name], all, moves[name]);
  });
  const std::string carried = channel.feed();
  const auto feed_of = [&](const std::string& name) { return name.empty() ? carried : name; };
  for_each([&](const std::string& name, Outputs& outputs) {
    for (auto& [from, moved] : moves)
      outputs.take_on(urls[name], moved, feed_of(from) == feed_of(name));
  });
}

}  // namespace lockstep
