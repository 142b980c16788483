// The part of FeedEnds that passes inputs and outputs to the next program, in an upgrade.

#include "app/program/feed_ends.h"

namespace lockstep {
namespace {

bool holds_frames(Host& host, const std::string& feed, Duration shift) {
  const Node* node = host.feed(feed);
  return node != nullptr && node->holds_frames(shift);
}

}  // namespace

void FeedEnds::set_batons(Baton::Maker make) {
  channel_.set_batons(make);
  for (const auto& [site, channel] : takers_.channels()) channel->set_batons(make);
  for (const auto& [name, ends] : feeds_) {
    if (ends->destinations) ends->destinations->set_batons(make);
  }
}

Duration FeedEnds::prepare_inputs(LocalTime now, Host& host) {
  Duration longest{};
  for (const auto& [name, ends] : feeds_) {
    if (ends->input)
      longest = std::max(longest, host.feed(name)->prepare_handover(now, ends->input->hand_over()));
  }
  return longest;
}

void FeedEnds::take_inputs_over(Host& host) {
  for (const auto& [name, ends] : feeds_) {
    if (ends->input) ends->input->take_over(host.feed(name)->inherited_input());
  }
}

bool FeedEnds::is_near_cut(LocalTime now, Host& host) const {
  const auto latency_of = [&](const std::string& feed, Duration shift) -> std::optional<Duration> {
    if (!holds_frames(host, feed, shift)) return std::nullopt;
    return host.feed(feed)->signed_epoch()->beacon.body.latency;
  };
  // Each feed bears the date of its own source.
  return std::ranges::any_of(host.feeds(), [&](const Node* node) {
    const std::optional<UtcTime> date = node->signed_date(now);
    if (!date) return false;
    const auto is_near = [&](const auto& taker) {
      return taker.second->is_near_cut(*date, latency_of);
    };
    return channel_.is_near_cut(*date, latency_of) ||
           std::ranges::any_of(takers_.channels(), is_near);
  });
}

void FeedEnds::hand_over_finished(Host& host) {
  const auto has_more = std::bind_front(holds_frames, std::ref(host));
  channel_.hand_over(has_more);
  for (const auto& [site, channel] : takers_.channels()) channel->hand_over(has_more);
  for (const auto& [name, ends] : feeds_) {
    if (ends->destinations)
      ends->destinations->hand_over(std::bind_front(holds_frames, std::ref(host), name));
  }
}

}  // namespace lockstep
