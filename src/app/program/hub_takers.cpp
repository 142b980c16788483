#include "app/program/hub_takers.h"

#include "core/base/taker_name.h"
#include "core/control/schedule.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kReviewEvery = 1s;
/// A stream stays open through a shorter pause between two rights.
constexpr Duration kShortPause = 30s;
/// Longer than any receiver holds a frame.
constexpr Duration kClosingTakes = 30s;

}  // namespace

void HubTakers::set(const std::vector<HubTaker>& takers) {
  const LocalTime now = local_now();
  const std::scoped_lock lock(selecting_);
  selections_.clear();
  review_at_ = kLongAgo;
  std::map<std::string, Taker> former = std::exchange(takers_, {});
  for (const HubTaker& settings : takers) {
    const std::string& name = settings.name();
    Taker& was = former[name];
    takers_[name] = {
        .settings = settings, .feeds = std::move(was.feeds), .first_feed = was.first_feed};
    former.erase(name);
    left_at_.erase(name);
    if (!channels_.contains(name)) channels_[name] = std::make_shared<ChannelOutputs>(log_, name);
    channels_.at(name)->set_outputs({settings.channel}, nullptr, /*has_twin=*/false);
  }
  for (const auto& [name, taker] : former) {
    channels_.at(name)->set_outputs({}, nullptr, /*has_twin=*/false);
    left_at_[name] = now;
  }
  std::erase_if(left_at_, [&](const auto& left) {
    return left.second + kClosingTakes < now && channels_.erase(left.first) > 0;
  });
}

std::vector<StreamUrl> HubTakers::outputs_of(const FeedConfig& feed) const {
  std::vector<StreamUrl> outputs = feed.outputs;
  for (const auto& [name, taker] : takers_) {
    outputs.push_back(taker.settings.stream_of(feed.settings.name));
    // A right's own comes with each frame, so that a change to it hangs up on nobody.
    outputs.back().selection = taker.settings.channel.selection;
  }
  return outputs;
}

std::shared_ptr<const SelectionsBySite> HubTakers::selections_of(
    const std::string& feed, const std::shared_ptr<const Decisions>& decisions,
    std::string_view edge) {
  const std::scoped_lock lock(selecting_);
  if (takers_.empty()) return nullptr;
  if (std::exchange(selected_by_, decisions) != decisions) {
    TakersSelections decided = selections_by_taker(decisions->facts());
    if (decided != decided_) selections_.clear();
    decided_ = std::move(decided);
  }
  std::shared_ptr<const SelectionsBySite>& known = selections_[feed];
  if (known) return known;
  SelectionsBySite all;
  for (const auto& [site, taker] : takers_) {
    TrackSelection selection = taker.settings.stream_of(feed).selection;
    for (const std::string_view scope : {kEvery, std::string_view(feed)}) {
      Rights::Selection stated = selection_of(decided_, taker_name(site, edge), scope);
      if (stated.program != 0) selection.program = stated.program;
      if (!stated.audio.empty()) selection.audio = std::move(stated.audio);
    }
    if (!selection.is_whole_feed()) all.emplace(site, std::move(selection));
  }
  return known = std::make_shared<const SelectionsBySite>(std::move(all));
}

// The file knows only the plan's rights, and a command may have given the taker others. Every hub
// must come to the same feed, so nothing but the rights and the date has a say while it has any.
void HubTakers::choose_first_feed(Taker& taker, NodeId id, const Decisions& decisions,
                                  std::span<const std::string> feeds,
                                  const std::map<std::string, UtcTime>& dates) {
  const auto has_it = [&](const std::string& feed) {
    if (!taker.feeds.contains(feed)) return false;
    const Period now{dates.at(feed) - kReviewEvery, dates.at(feed) + kReviewEvery};
    return std::ranges::any_of(decisions.rights().grants_of_feed(id, feed),
                               [&](const Period& held) { return held.overlaps(now); });
  };
  const auto suits = [&](const std::string& feed) {
    return has_it(feed) &&
           suits_as_first_feed(decisions.rights(), id, feed, !decisions.matches_on(feed).empty());
  };
  std::string chosen = taker.settings.first_feed;
  if (!has_it(chosen)) {
    if (const auto other = std::ranges::find_if(feeds, suits); other != feeds.end())
      chosen = *other;
  }
  if (std::exchange(taker.first_feed, chosen) != chosen) taker.scheduled.ask_again();
}

void HubTakers::run_channels(LocalTime now, Host& host, std::string_view edge,
                             std::optional<UtcTime> date) {
  if (takers_.empty()) return;
  const std::shared_ptr<const Decisions> decisions = host.control().decisions();
  const Freshness freshness = host.control().freshness(now);
  for (auto& [site, taker] : takers_) {
    ChannelOutputs& channel = *channels_.at(site);
    const std::string name = taker_name(site, edge);
    if (const auto facts = taker.scheduled.follow(decisions, name, date)) {
      channel.set_schedule(schedule_of(*facts, name, host.listed_feeds(), taker.first_feed));
    }
    channel.set_freshness(freshness);
    channel.advance(now);
    for (auto& [feed, receipt] : channel.take_receipts()) {
      receipt.message = site + ": " + receipt.message;
      receipt.fields.emplace_back("site", site);
      log_.report(std::move(receipt));
    }
  }
}

void HubTakers::review_rights(LocalTime now, Host& host, std::string_view edge,
                              const Dismiss& dismiss) {
  if (takers_.empty() || now < review_at_) return;
  review_at_ = now + kReviewEvery;
  const RightsIndex& rights = host.control().rights();
  std::map<std::string, UtcTime> dates;
  const std::vector<std::string> feeds = host.listed_feeds();
  for (const std::string& feed : feeds) dates[feed] = host.rights_date(now, feed);
  for (auto& [site, taker] : takers_) {
    const NodeId id = node_id(taker_name(site, edge));
    const std::set<std::string> before = std::exchange(taker.feeds, {});
    for (const auto& [feed, date] : dates) {
      if (rights.allows_some(id, feed, {date - kReviewEvery, date + kShortPause})) {
        taker.feeds.insert(feed);
      } else if (before.contains(feed)) {
        dismiss(feed, site);
      }
    }
    choose_first_feed(taker, id, *host.control().decisions(), feeds, dates);
    if (!before.empty() && taker.feeds.empty())
      channels_.at(site)->with_outputs([&site](Outputs& own) { own.dismiss_receivers(site); });
  }
}

void HubTakers::add_output_states(OutputStates& output_states) const {
  for (const auto& [site, taker] : takers_) {
    for (const OutputStatus& output : channels_.at(site)->status())
      output_states.add(site, OutputStates::kAnyFeed, state_of(output));
  }
}

}  // namespace lockstep
