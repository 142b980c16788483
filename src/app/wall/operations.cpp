#include "app/wall/operations.h"

#include <atomic>
#include <random>

#include "app/status/collector_thread.h"
#include "app/status/takers.h"
#include "app/wall/status_site.h"
#include "core/host/check_in.h"
#include "core/telemetry/all_clear.h"
#include "core/telemetry/telemetry.h"
#include "os/http/server.h"
#include "os/net/os_clock.h"

namespace lockstep {
namespace {

constexpr Duration kSnapshotEvery = 100ms;
/// The sheet grows with the set, and is copied on the feed's thread.
constexpr Duration kCopySheetEvery = 500ms;
/// Servers greet a source every second, and edges check in every two.
constexpr Duration kInTouchFor = 5s;
/// From a process's start until it has opened the feeds that it has a right to.
constexpr Duration kOpensWithin = 3s;
/// And until the wall waits no longer for the last process's entries.
constexpr Duration kEarlierEntriesWithin = 20s;

using Desk = CollectorThread::Desk;

/// One feed's telemetry, with what only the program knows added to it.
class FeedWatch {
 public:
  FeedWatch(Node& node, Lookups lookups, DestinationReaders destinations,
            CollectorThread& collector, Leftovers& leftovers)
      : node_(node),
        read_host_(std::move(destinations.status)),
        take_deliveries_(std::move(destinations.take_deliveries)),
        collector_(collector),
        desk_(collector.open()),
        telemetry_(
            node.router(), [this](LocalTime now) { return amend(node_.status(now)); },
            std::random_device{}(),
            [this](Inbox inbox) { collector_.collect(desk_, std::move(inbox)); },
            completed(std::move(lookups))),
        takers_(node.router(), telemetry_, collector, leftovers,
                std::move(destinations.set_rights)) {
    node.attach(Channel::kTelemetry, takers_);
  }

  void stop(LocalTime now, Farewell farewell) { takers_.stop(now, farewell); }
  void leave(LocalTime now) {
    takers_.leave(now);
    closes_by_ = now + kLongestHeld;
  }
  /// After leave(). Takes what is its own out of `outputs`.
  void follow_outputs(LocalTime now, std::vector<OutputDeliveries>& outputs) {
    if (outputs.empty()) closes_by_ = kLongAgo;
    if (!outputs.empty()) takers_.follow_outputs(now, telemetry_.claim(outputs));
  }
  void ask_outputs() { take_deliveries_(); }
  [[nodiscard]] bool awaits_outputs(LocalTime now) const {
    return now < closes_by_ && takers_.awaits_outputs();
  }
  void add_undelivered(std::vector<Undelivered>& all) const { takers_.add_undelivered(all); }
  void close(LocalTime now) { takers_.close(now); }
  [[nodiscard]] std::vector<LateEntries> leftovers() const { return takers_.leftovers(); }
  [[nodiscard]] const Telemetry& telemetry() const { return telemetry_; }
  [[nodiscard]] const NodeStatus& status() const { return telemetry_.status(); }
  [[nodiscard]] bool has_ticked() const { return !telemetry_.status().name.empty(); }
  [[nodiscard]] Desk desk() const { return desk_; }
  void run(LocalTime now, Errand errand) { telemetry_.run(now, std::move(errand)); }

  /// Without the cluster.
  [[nodiscard]] Snapshot snapshot(LocalTime now) const {
    return {.taken_at = now,
            .own = telemetry_.status(),
            .lacks_playlist = host_.lacks_playlist,
            .on_channel = host_.on_channel,
            .figures = host_.figures,
            .streams = host_.streams,
            .thumbnail = host_.thumbnail};
  }

 private:
  Lookups completed(Lookups lookups) {
    if (take_deliveries_)
      lookups.take_deliveries = [this] { return takers_.share_out(take_deliveries_()); };
    lookups.amend = [this](NodeSummary& summary) {
      summary.viewers = host_.viewers;
      summary.channel = host_.channel;
      if (host_.is_on_tcp) summary.lines.push_back({.name = "tcp", .state = LineState::kAlive});
      summary.version = LOCKSTEP_VERSION;
    };
    return lookups;
  }

  NodeStatus amend(NodeStatus status) {
    if (read_host_) host_ = read_host_();
    std::ranges::copy(host_.troubles, std::back_inserter(status.troubles));
    if (const auto& trouble = collector_.trouble()) status.troubles.push_back(*trouble);
    return status;
  }

  Node& node_;
  std::function<HostStatus()> read_host_;
  std::function<std::vector<OutputDeliveries>()> take_deliveries_;
  LocalTime closes_by_ = kNever;
  CollectorThread& collector_;
  Desk desk_;
  HostStatus host_;
  Telemetry telemetry_;
  Takers takers_;
};

std::set<std::string> feeds_due(Host& host, LocalTime now) {
  std::set<std::string> due;
  const std::shared_ptr<const Rights>& plan = host.control().table();
  if (!plan) return due;
  for (const Rights::Match& match : plan->matches) {
    for (const std::string& feed : match.feeds) {
      const UtcTime date = host.rights_date(now, feed);
      if (match.period.contains(date) && !host.control().policy_for(feed, date).off_air)
        due.insert(feed);
    }
  }
  return due;
}

}  // namespace

class Operations::State {
 public:
  State(const StatusSettings& settings, const std::filesystem::path& state_dir, Host& host,
        EventSink& events)
      : host_(host),
        events_(events),
        sealing_key_(host.links().credentials().certificate.signature),
        collector_(as_run_folder(state_dir), host.links().credentials()),
        site_(settings) {}

 private:
  friend class Operations;

  Address listen(const Address& address) {
    server_.emplace(address, [this](const HttpRequest& request) {
      // In an upgrade, callers come before this process has anything to tell them.
      while (collector_.latest().front()->own.name.empty() && local_now() < started_at_ + 1s)
        sleep_until(local_now() + 5ms);
      return site_.answer(request, collector_.latest(), local_now() - playing_out_for_.load());
    });
    return server_->address();
  }

  void publish(LocalTime now) {
    std::vector<std::pair<Desk, Snapshot>> fresh;
    const auto add = [&](Desk desk, Snapshot snapshot) {
      snapshot.default_feed = host_.links().credentials().certificate.feed;
      const UtcTime date = host_.rights_date(now, snapshot.own.feed);
      const Decisions& decisions = *host_.control().decisions();
      snapshot.tournament = tournament_;
      snapshot.tournament.date = date;
      snapshot.is_between_matches = decisions.is_between_matches(snapshot.own.feed, date);
      snapshot.is_off_air = decisions.is_off_air(snapshot.own.feed, date);
      snapshot.is_off_air_without_end =
          snapshot.is_off_air && decisions.matches_on(snapshot.own.feed).empty() &&
          decisions.is_off_air(snapshot.own.feed, Period{}.until - 1ns);
      fresh.emplace_back(desk, std::move(snapshot));
    };
    for (const Node* node : host_.feeds()) {
      if (const FeedWatch& feed = *feeds_.at(node); feed.has_ticked()) {
        add(feed.desk(), feed.snapshot(now));
      }
    }
    const auto add_closed = [&](std::string_view feed) {
      add(Desk::kNone, {.taken_at = now, .own = host_.status(now, feed)});
    };
    for (const std::string& feed : host_.listed_feeds()) {
      if (host_.feed(feed) == nullptr) add_closed(feed);
    }
    if (fresh.empty()) add_closed({});
    fresh.front().second.feeds_due = feeds_due(host_, now);
    collector_.publish(std::move(fresh));
  }

  void check_in(LocalTime now) {
    const AttendanceSheet& sheet = host_.check_in(now, output_states_);
    if (!server_ || now < tournament_.attendance_at + kCopySheetEvery) return;
    const auto is_heard = [now](const Peer* peer) { return now < peer->last_heard + kInTouchFor; };
    tournament_ = {.decisions = host_.control().decisions(),
                   .attendance = sheet.plan ? std::make_shared<AttendanceSheet>(sheet) : nullptr,
                   .attendance_at = now,
                   .is_in_touch = std::ranges::any_of(host_.links().peers(), is_heard)};
  }

  void exchange(LocalTime now) {
    collector_.exchange([&](Desk desk, Errand errand) {
      const auto feed = by_desk_.find(desk);
      if (feed != by_desk_.end()) return feed->second->run(now, std::move(errand));
      if (const auto* parcel = std::get_if<Parcel>(&errand)) send_back(now, host_, *parcel);
    });
  }

  void take_late_entries(LocalTime now) {
    for (const auto& [desk, closed] : closed_) {
      if (auto inbox = late_inbox(now, host_, closed)) collector_.collect(desk, *std::move(inbox));
    }
  }

  /// Closes the record of each feed that has left, once its outputs have had their say.
  void follow_leaving(LocalTime now, bool is_stopping = false) {
    for (const auto& feed : leaving_) {
      if (host_.feed(feed->status().feed) == nullptr) feed->ask_outputs();
    }
    std::erase_if(leaving_, [&](const auto& feed) {
      if (!is_stopping && feed->awaits_outputs(now)) return false;
      feed->close(now);
      hand_in(now, *feed);
      return true;
    });
  }

  void hand_in(LocalTime now, const FeedWatch& feed) {
    for (const LateEntries& late : feed.leftovers()) leftovers_.add(now, late);
    collector_.close(feed.desk());
  }

  void note_undelivered(LocalTime now) {
    if (!is_edge()) return;
    if (!undelivered_) {
      const auto recalled = collector_.take_undelivered();
      if (!recalled) return;
      // This host's date may be wrong, so a later entry must bear out that one is old.
      UtcTime today{};
      for (const std::vector<NodeEntry>& entries : *recalled)
        today = std::max(today, std::min(entries.back().entry.to, utc_now()));
      for (const std::vector<NodeEntry>& entries : *recalled) {
        // No source may ever take those of a feed that has left the plan.
        if (entries.back().entry.to + kLongestEntry > today)
          leftovers_.add(now, late_entries_of(entries));
      }
    }
    std::vector<Undelivered> all;
    leftovers_.for_each([&](const LateEntries& late) {
      if (!std::ranges::all_of(late.entries, is_all_clear))
        all.push_back({late.feed, late.node, late.boot, late.oldest});
    });
    for (const auto& feed : leaving_) feed->add_undelivered(all);
    for (const auto& [node, feed] : feeds_) feed->add_undelivered(all);
    if (std::exchange(undelivered_, all) != all) collector_.note_undelivered(std::move(all));
  }

  void give_all_clear(LocalTime now) {
    if (!undelivered_) return;
    std::set<std::string> leaving;
    for (const auto& feed : leaving_) leaving.insert(feed->status().feed);
    all_clear_.advance(now, std::move(leaving));
  }

  [[nodiscard]] bool owes_earlier_entries(const std::string& feed) const {
    return is_edge() && local_now() < started_at_ + kEarlierEntriesWithin &&
           (!undelivered_ || leftovers_.has_unsent(feed));
  }
  [[nodiscard]] bool is_edge() const {
    return host_.links().credentials().certificate.role == Role::kEdge;
  }

  /// Past kMaxFeeds, the oldest goes too.
  void forget_closed(const std::string& feed) {
    std::erase_if(closed_, [&](const auto& one) {
      if (one.second.feed != feed && closed_.size() <= kMaxFeeds) return false;
      collector_.close(one.first);
      return true;
    });
  }

  void watch_record() {
    const Credentials& own = host_.links().credentials();
    if (std::exchange(sealing_key_, own.certificate.signature) != own.certificate.signature) {
      collector_.change_key(own);
    }
    const std::optional<std::string>& trouble = collector_.trouble();
    if (std::exchange(record_is_failing_, trouble.has_value()) == trouble.has_value()) return;
    events_.report(trouble
                       ? Event{Severity::kError, "record_failed", *trouble}
                       : Event{Severity::kInfo, "record_kept", "the as-run record is kept again"});
  }

  Host& host_;
  EventSink& events_;
  Signature sealing_key_;
  LocalTime started_at_ = local_now();
  bool record_is_failing_ = false;
  CollectorThread collector_;
  std::map<const Node*, std::unique_ptr<FeedWatch>> feeds_;
  /// Feeds that have closed while receivers held frames of theirs. Oldest first.
  std::vector<std::unique_ptr<FeedWatch>> leaving_;
  std::map<Desk, FeedWatch*> by_desk_;
  Leftovers leftovers_{host_, std::random_device{}()};
  AllClear all_clear_{host_, leftovers_, std::random_device{}()};
  /// As last noted. Nothing until the last run's have been read back.
  std::optional<std::vector<Undelivered>> undelivered_;
  /// The feeds that this source has closed, by the desks that take their late entries.
  std::map<Desk, Viewpoint> closed_;
  LocalTime publish_at_ = kLongAgo;
  OutputStates output_states_;
  Snapshot::Tournament tournament_;
  std::atomic<Duration> playing_out_for_{};

  /// Only the server's thread uses it.
  StatusSite site_;
  std::optional<HttpServer> server_;
};

Operations::Operations(const StatusSettings& settings, const std::filesystem::path& state_dir,
                       Host& host, EventSink& events)
    : state_(std::make_unique<State>(settings, state_dir, host, events)) {
  try {
    const Address address = state_->listen(settings.listen.value_or(kDefaultStatusAddress));
    const std::string url = "http://" + address.to_string() + "/";
    events.report({.name = "status_port", .message = "status at " + url, .fields = {{"url", url}}});
  } catch (const std::system_error& error) {
    if (settings.listen) throw;
    events.report({.name = "status_port",
                   .message = std::string("no status port (") + error.what() +
                              "); to have one, set [status] listen"});
  }
}

Operations::~Operations() = default;

void Operations::feed_opened(LocalTime now, Node& node, DestinationReaders destinations) {
  state_->forget_closed(node.feed());
  if (auto& take = destinations.take_deliveries) {
    take = [this, take_all = std::move(take), name = node.feed()] {
      std::vector<OutputDeliveries> outputs = take_all();
      for (const auto& feed : state_->leaving_) {
        if (feed->status().feed == name) feed->follow_outputs(local_now(), outputs);
      }
      return outputs;
    };
  }
  Lookups lookups = lookups_in(state_->host_, node);
  lookups.owes_earlier_entries =
      std::bind_front(&State::owes_earlier_entries, state_.get(), node.feed());
  lookups.opens_with_process = now < state_->started_at_ + kOpensWithin;
  auto& feed = state_->feeds_[&node] = std::make_unique<FeedWatch>(
      node, std::move(lookups), std::move(destinations), state_->collector_, state_->leftovers_);
  state_->by_desk_[feed->desk()] = feed.get();
}

void Operations::feed_closing(LocalTime now, Node& node) {
  std::unique_ptr<FeedWatch> feed = std::move(state_->feeds_.extract(&node).mapped());
  feed->leave(now);
  if (feed->status().role == Role::kSource && feed->status().date)
    state_->closed_[state_->collector_.open()] = feed->telemetry().viewpoint(now);
  state_->by_desk_.erase(feed->desk());
  if (!feed->awaits_outputs(now)) return state_->hand_in(now, *feed);
  state_->leaving_.push_back(std::move(feed));
}

void Operations::note_output_states(OutputStates output_states) {
  state_->output_states_ = std::move(output_states);
}

void Operations::advance(LocalTime now) {
  if (now >= state_->publish_at_) {
    state_->publish_at_ = now + kSnapshotEvery;
    state_->check_in(now);
    if (state_->server_) state_->publish(now);
    state_->take_late_entries(now);
    state_->follow_leaving(now);
    state_->note_undelivered(now);
    state_->give_all_clear(now);
  }
  state_->leftovers_.advance(now);
  state_->watch_record();
  state_->exchange(now);
}

LocalTime Operations::next_wake(LocalTime now) const {
  return state_->collector_.has_errands() ? now + 1ms : kNever;
}

void Operations::note_playing_out(LocalTime now) {
  state_->playing_out_for_ = std::max<Duration>(now - state_->publish_at_, 0s);
}

Bytes Operations::unconfirmed_entries() const {
  std::vector<LateEntries> all = state_->leftovers_.held();
  for (const auto& [node, feed] : state_->feeds_)
    std::ranges::move(feed->leftovers(), std::back_inserter(all));
  return encode_body(all);
}

void Operations::send_on(LocalTime now, ByteView unconfirmed) {
  const auto all = decode_body<std::vector<LateEntries>>(unconfirmed);
  for (const LateEntries& late : all.value_or(std::vector<LateEntries>{}))
    state_->leftovers_.add(now, late);
}

void Operations::stop(LocalTime now) {
  for (const auto& [node, feed] : state_->feeds_) feed->stop(now, Farewell::kStopped);
  state_->follow_leaving(now, /*is_stopping=*/true);
  state_->note_undelivered(now);
}

}  // namespace lockstep
