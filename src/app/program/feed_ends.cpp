#include "app/program/feed_ends.h"

#include "app/program/moved_receivers.h"
#include "core/base/host_name.h"
#include "core/control/schedule.h"
#include "core/host/twin_notes.h"
#include "os/net/os_clock.h"
#include "os/net/scheduling.h"

namespace lockstep {
namespace {

std::map<std::string, Destinations*> destinations_in(const auto& feeds) {
  std::map<std::string, Destinations*> all;
  for (const auto& [name, ends] : feeds) {
    if (ends->destinations) all[name] = &*ends->destinations;
  }
  return all;
}

}  // namespace

FeedEnds::FeedEnds(const Config& config, HelperThreads& helpers, EventSink& log)
    : helpers_(helpers), log_(log) {
  if (config.viewers) viewers_.emplace(*config.viewers, &log_);
  if (config.role() == Role::kEdge && usable_cores() > 1) backup_.emplace(config.realtime);
  prepare(config);
  add(config);
}

FeedEnds::~FeedEnds() {
  for (const std::future<void>& closing : closing_) closing.wait();
}

void FeedEnds::prepare(const Config& config) {
  prepared_.clear();
  for (const FeedConfig& feed : config.feeds) {
    const std::string& name = feed.settings.name;
    if (feeds_.contains(name)) continue;
    auto ends = std::make_unique<Ends>(FeedEvents(log_, name));
    if (config.role() == Role::kEdge) {
      ends->destinations.emplace(name, ends->events, backup_ ? &*backup_ : nullptr);
    } else if (config.role() == Role::kSource) {
      ends->input.emplace(std::vector<StreamUrl>{}, ends->events);
      ends->content.emplace(ends->events);
    }
    prepared_[name] = std::move(ends);
  }
}

void FeedEnds::add(const Config& config) {
  feeds_.merge(prepared_);
  move_receivers(config, channel_, destinations_in(feeds_));
  const bool serves_channel =
      viewers_ && config.channel.exists && config.find_feed(kChannelName) == nullptr;
  channel_.set_outputs(config.channel.outputs, serves_channel ? &*viewers_ : nullptr,
                       config.node.site.has_value());
  scheduled_.ask_again();
  takers_.set(config.takers);
  // Taking [viewers] out of the file shuts everyone out at once, though the port stays open.
  if (viewers_) viewers_->set_access(config.viewers.value_or(ViewerSettings{}).access);
  const std::string& set = config.credentials.certificate.feed;
  std::vector<std::string> names;
  for (const FeedConfig& feed : config.feeds) {
    const std::string& name = names.emplace_back(feed.settings.name);
    const std::unique_ptr<Ends>& ends = feeds_.at(name);
    if (ends->input) {
      ends->input->set(feed.inputs);
      ends->input->set_slate(feed.slate);
      for (const FeedConfig& other : config.feeds) {
        if (&other != &feed) ends->input->give_way_to(other.inputs);
      }
    }
    if (!ends->destinations) continue;
    ends->is_drawn = !config.has_no_use_for(feed);
    ends->destinations->set_channel(config.channel.exists ? &channel_ : nullptr,
                                    takers_.channels());
    ends->destinations->set_outputs(takers_.outputs_of(feed));
    if (viewers_) ends->destinations->set_viewers(*viewers_, name);
  }
  // By the file alone, so that a reload, a restart and a twin all answer alike.
  const bool has_one_feed = config.feeds.size() == 1;
  if (viewers_) viewers_->set_default_feed(has_one_feed ? config.feeds[0].settings.name : set);
  if (serves_channel) names.emplace_back(kChannelName);
  if (viewers_) viewers_->expect_feeds(names);
}

void FeedEnds::remove_all_but(const Config& config) {
  closing_.remove_if(is_done<void>);
  for (auto& [name, ends] : feeds_) {
    if (config.find_feed(name) != nullptr) continue;
    closing_.push_back(helpers_.run([gone = std::move(ends)]() mutable { gone.reset(); }));
  }
  std::erase_if(feeds_, [](const auto& entry) { return entry.second == nullptr; });
}

void FeedEnds::restore_receivers(ByteView saved) {
  saved_notes_ = receiver_notes_in(saved);
  saved_names_ = output_names_in(saved);
  saved_leads_ = channel_leads_in(saved);
  const auto of = [](const std::string& feed, auto all) {
    std::erase_if(all, [&](const auto& one) { return one.feed != feed; });
    return all;
  };
  channel_.recall({saved_notes_, of("", saved_names_), saved_leads_});
  for (const auto& [name, ends] : feeds_) {
    if (ends->destinations) ends->destinations->recall(saved_notes_, of(name, saved_names_));
  }
}

std::optional<Bytes> FeedEnds::take_unsaved_receivers() {
  // The channel's are those that name no feed.
  auto [notes, names, leads] = channel_.memory();
  for (const auto& [name, ends] : feeds_) {
    if (!ends->destinations) continue;
    for (ReceiverNote& note : ends->destinations->notes()) {
      note.feed = name;
      notes.push_back(std::move(note));
    }
    for (OutputName& output : ends->destinations->names()) {
      output.feed = name;
      names.push_back(std::move(output));
    }
  }
  if (names == saved_names_ && leads == saved_leads_ &&
      std::ranges::equal(saved_notes_, notes, &ReceiverNote::stands_for))
    return std::nullopt;
  saved_notes_ = std::move(notes);
  saved_names_ = std::move(names);
  saved_leads_ = std::move(leads);
  return to_stored(saved_notes_, saved_names_, saved_leads_);
}

void FeedEnds::tick(LocalTime now, const Host& host) {
  std::optional<UtcTime> date;
  for (const auto& [name, ends] : feeds_) {
    if (ends->destinations) ends->destinations->tick(now);
    date = std::max(date, host.signed_date(now, name));
  }
  if (viewers_ && date) viewers_->note_date(now, *date);
}

OutputStates FeedEnds::output_states() const {
  OutputStates output_states = OutputStates::none();
  for (const auto& [name, ends] : feeds_) {
    if (ends->destinations) ends->destinations->add_output_states(output_states);
    if (!ends->is_drawn) output_states.add(OutputStates::kNotDrawn, name, OutputState::kAbsent);
  }
  takers_.add_output_states(output_states);
  return output_states;
}

void FeedEnds::run_channel(Host& host, const Config& config) {
  if (!config.has_channels()) return;
  const LocalTime now = local_now();
  std::optional<UtcTime> date;
  for (const auto& [name, ends] : feeds_) {
    const Node* node = host.feed(name);
    if (node != nullptr && node->has_fresh_beacon(now))
      date = std::max(date, node->signed_date(now));
  }
  const std::string edge(key_name(config.name()));
  takers_.run_channels(now, host, edge, date);
  takers_.review_rights(now, host, edge, [this](const std::string& feed, const std::string& site) {
    if (feeds_.contains(feed))
      destinations(feed).with_outputs([&site](Outputs& own) { own.dismiss_receivers(site); });
  });
  if (!config.channel.exists) return;
  if (const auto facts = scheduled_.follow(host.control().decisions(), edge, date))
    channel_.set_schedule(schedule_of(*facts, edge, host.listed_feeds(), config.channel.feed));
  channel_.set_freshness(host.control().freshness(now));
  channel_.advance(now);
  if (std::optional<Bytes> note = channel_.talk_to_twins(now, host.twin_notes().take()))
    host.twin_notes().send(now, site_id(config.node.site.value_or("")), *std::move(note));
  for (auto& [feed, receipt] : channel_.take_receipts()) {
    if (Node* node = host.feed(feed)) node->observe(receipt);
    log_.report(std::move(receipt));
  }
}

bool FeedEnds::has_input(const std::string& feed) const {
  return feeds_.at(feed)->input->is_ready();
}

void FeedEnds::read_input(Host& host, Node& node) {
  const std::string& name = node.feed();
  Ends& ends = *feeds_.at(name);
  const std::shared_ptr<const io::SlateClip> clip = ends.input->poll_slate();
  node.set_slate(clip, ends.input->is_slate_awaited());
  ends.content->show_slate(local_now(), node.is_slate_up() ? clip : nullptr);

  io::ContentWatch::Tap tap(*ends.content, node.input());
  ends.input->set_shed(host.is_shed(name));
  ends.input->drain(tap, node.input_slack());
  host.note_input(name, ends.input->added_at());
}

void FeedEnds::close_inputs() {
  for (const auto& [name, ends] : feeds_) {
    if (ends->input) ends->input->request_stop();
  }
  // A leg that takes longer is waiting for a name, and so has no socket.
  const LocalTime limit = local_now() + 500ms;
  for (const auto& [name, ends] : feeds_) {
    while (ends->input && ends->input->reads_udp() && local_now() < limit)
      std::this_thread::sleep_for(100us);
  }
}

void FeedEnds::watch_inputs(std::vector<pollfd>& watched) const {
  for (const auto& [name, ends] : feeds_) {
    if (ends->input) watched.push_back({.fd = ends->input->fd(), .events = POLLIN});
  }
}

void FeedEnds::keep_apart_from_backup() const {
  if (backup_) backup_->keep_apart();
}

bool FeedEnds::dismiss_backup() {
  if (backup_) backup_->dismiss();
  return backup_.has_value();
}

}  // namespace lockstep
