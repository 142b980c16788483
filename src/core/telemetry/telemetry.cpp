#include "core/telemetry/telemetry.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// However often a node is asked, and whatever happens to it, it reports no faster than this.
constexpr Duration kShortestPause = 180ms;
/// Longer than a round trip to the leader.
constexpr Duration kRepeatAfter = 1s;
/// Of news that the wall must have at once, through any loss.
constexpr int kUrgentCopies = 4;
constexpr int kMaxLastReports = 8;
/// As long as a source waits before it says that its input has stopped.
constexpr Duration kInputDueWithin = 1s;
/// A child that is being fed answers several times in this.
constexpr Duration kQuietAfter = 400ms;
/// The source is told at each tick, for longer than a burst of loss or a change of route lasts.
constexpr Duration kTellFor = 2500ms;
constexpr size_t kMaxQuietChildren = 100;
/// In a tick. They go on to the other sources by the feed's uplink.
constexpr size_t kMostCertificates = 30;
constexpr Duration kIntroduceEvery = 30s;
constexpr Duration kReviewPeersEvery = 2s;
constexpr size_t kKeysInAReview = 8;
/// Several times what 10,000 nodes send in a tick. They repeat what matters.
constexpr size_t kMaxMessagesInATick = 4096;

std::string_view name_of(const std::optional<PathStatus>& path) {
  return path ? std::string_view(path->name) : std::string_view{};
}

bool is_without_input(NodeState state) {
  return state == NodeState::kNoInput || state == NodeState::kOffAir;
}

Roll roll_of(Host& host, const std::string& feed, UtcTime today) {
  const Control& control = host.control();
  const Policy policy = control.policy_for(feed, today);
  return {control.rights_index(), control.revocations(),    policy.membership,
          control.table(),        control.decisions(),      today,
          policy.off_air,         host.encoder_delay(feed), control.history(),
          control.behind_since()};
}

}  // namespace

std::optional<Inbox> late_inbox(LocalTime now, Host& host, Viewpoint closed) {
  Inbox inbox{.parcels = host.take_parcels(closed.feed), .is_closed = true};
  // If the feed has gone to another source, it is for that one to say what the edges are to send.
  if (inbox.parcels.empty() || !is_out_of_plan(host.control().table().get(), closed.feed))
    return {};
  closed.date += now - std::exchange(closed.now, now);
  closed.roll = roll_of(host, closed.feed, closed.date);
  inbox.credentials = host.links().credentials().for_feed(closed.feed);
  inbox.viewpoint = std::move(closed);
  return inbox;
}

void send_back(LocalTime now, Host& host, const Parcel& parcel) {
  host.links().send(now, parcel.via, encode_message(HostMessage::kParcel, parcel));
}

Lookups lookups_in(Host& host, Node& node) {
  const auto last_heard = [&host](NodeId id) -> std::optional<LocalTime> {
    const Peer* peer = host.links().find(id);
    return peer != nullptr ? std::optional(peer->last_heard) : std::nullopt;
  };
  // The record goes by its entries' own date. A host that starts while no source leads takes the
  // date of its rights from a beacon that may be old.
  const auto roll = [&host, &node](LocalTime now, std::optional<UtcTime> date) {
    return roll_of(host, node.feed(), date.value_or(host.rights_date(now, node.feed())));
  };
  return {last_heard, roll, &node.routes(), {}, [&host] { return host.links().peers(); }, &host};
}

Telemetry::Telemetry(Router& router, StatusReader read_status, std::uint64_t seed,
                     HandOver hand_over, Lookups lookups)
    : router_(router),
      read_status_(std::move(read_status)),
      hand_over_(std::move(hand_over)),
      lookups_(std::move(lookups)),
      random_(seed),
      boot_(static_cast<std::uint32_t>(random_.next())) {
  own_entries_.set_needs_output(lookups_.take_deliveries != nullptr);
  if (lookups_.opens_with_process) own_entries_.note_opened_with_process();
}

void Telemetry::tick(LocalTime now) {
  read_node(now);
  tell_of_quiet_children(now);
  review_peers(now);
  hand_over(now);
  // All the nodes of a large set may have news at once, and for as long as their trouble lasts.
  const Duration pause = kShortestPause * std::clamp<int>(period_s_, 1, kLongestReportPeriod / 1s);
  if (now >= report_at_ || (urgent_reports_ > 0 && now - reported_at_ >= pause)) send_report(now);
}

void Telemetry::read_node(LocalTime now) {
  const NodeStatus before = std::exchange(status_, read_status_(now));
  // An input that is back reaches an edge's outputs a latency later, and until then the edge has
  // no fault of its own.
  if (is_without_input(status_.state)) {
    without_input_at_ = now;
  } else if (status_.state == NodeState::kStalled && is_without_input(before.state) &&
             status_.role == Role::kEdge && now < without_input_at_ + status_.latency + 500ms) {
    status_.state = before.state;
  }
  roll_ = lookups_.roll ? lookups_.roll(now, status_.date) : Roll{};
  // A source that is told to drop a feed has not died on air.
  roll_.is_off_air |= status_.role == Role::kSource && farewell_ == Farewell::kLeft;
  const bool delivered_nothing = own_entries_.delivers_nothing();
  own_entries_.tick(
      now, status_, roll_,
      lookups_.take_deliveries ? lookups_.take_deliveries() : std::vector<OutputDeliveries>{});
  // No encoder starts on the very instant of its match. The record has the time, but it is no
  // alarm.
  if (status_.state == NodeState::kOffAir) {
    off_air_at_ = now;
  } else if (status_.state == NodeState::kNoInput && now < off_air_at_ + kInputDueWithin) {
    status_.state = NodeState::kOffAir;
  }
  if (status_.state != before.state || name_of(status_.parent) != name_of(before.parent) ||
      own_entries_.delivers_nothing() != delivered_nothing) {
    urgent_reports_ = kUrgentCopies;
  } else if (status_.troubles.size() != before.troubles.size()) {
    urgent_reports_ = std::max(urgent_reports_, 1);
  }
}

void Telemetry::stop(LocalTime now, Farewell farewell) {
  farewell_ = farewell;
  read_node(now);
  own_entries_.close();
  say_goodbye(now);
}

void Telemetry::leave(LocalTime now) {
  farewell_ = Farewell::kLeft;
  read_node(now);
  if (status_.role == Role::kEdge && !roll_.allows(status_.name, status_.feed, roll_.today))
    own_entries_.note_right_ended();
  own_entries_.stop();
  last_viewpoint_ = viewpoint(now);
  say_goodbye(now);
}

void Telemetry::close(LocalTime now) {
  own_entries_.close();
  add_own_entries();
  last_viewpoint_.now = now;
  inbox_.viewpoint = last_viewpoint_;
  hand_over_(std::exchange(inbox_, {}));
}

void Telemetry::say_goodbye(LocalTime now) {
  hand_over(now);
  // There is no time to wait for receipts, so each report goes several times.
  for (int report = 0; report < kMaxLastReports && (report == 0 || first_unsent_ < entries_made());
       ++report) {
    std::uint64_t sent_until = 0;
    for (int copy = 0; copy < kUrgentCopies; ++copy) sent_until = send_report(now);
    first_unsent_ = sent_until;
  }
}

NodeReport Telemetry::blank_report() {
  NodeReport report{.boot = boot_,
                    .sequence = ++sequence_,
                    .summary = summarize(status_, own_entries_.input_faults(), lookups_.amend),
                    .oldest_entry = first_kept_,
                    .entries_made = entries_made(),
                    .complete_until = own_entries_.complete_until(),
                    .period_s = period_s_};
  if (status_.date && status_.clock.locked) {
    report.made_at = FeedTime{status_.date->time_since_epoch() - status_.date_offset};
    report.timeline = dating_of(status_).timeline;
  }
  if (lookups_.owes_earlier_entries && lookups_.owes_earlier_entries()) report.complete_until = {};
  report.summary.farewell = farewell_;
  report.summary.delivers_nothing = own_entries_.delivers_nothing();
  return report;
}

void Telemetry::add_own_entries() {
  std::vector<Entry> fresh = own_entries_.take();
  for (const Entry& entry : fresh) {
    // Every node ends these at the same instant, so they wait for its next report.
    const bool is_routine =
        entry.kind == kPlayedEntry || entry.is_bookkeeping() || entry.describes_feed() ||
        (entry.kind == kStalledEntry && entry.subject == to_string(Cause::kOffAir));
    if (!is_routine) urgent_reports_ = std::max(urgent_reports_, 1);
    kept_.push_back(entry);
  }
  inbox_.own = blank_report();
  inbox_.own.first_entry = entries_made() - fresh.size();
  inbox_.own.entries = std::move(fresh);
  inbox_.own.growing = own_entries_.growing();
  if (kept_.size() > kMaxUnsentEntries) forget_before(entries_made() - kMaxUnsentEntries);
}

void Telemetry::hand_over(LocalTime now) {
  add_own_entries();
  if (status_.role == Role::kSource && lookups_.host != nullptr) {
    inbox_.credentials = lookups_.routes->credentials();
    inbox_.parcels = lookups_.host->take_parcels(status_.feed);
  }
  inbox_.viewpoint = viewpoint(now);
  inbox_.viewpoint.absence = own_entries_.take_absence();
  hand_over_(std::exchange(inbox_, {}));
}

Viewpoint Telemetry::viewpoint(LocalTime now) const {
  const Certificate* leader = router_.leader();
  return {.now = now,
          .date = status_.date.value_or(UtcTime{}),
          .dating = dating_of(status_),
          .latency = status_.latency,
          .feed = status_.feed,
          .self = self(),
          .role = status_.role,
          .leader = leader != nullptr ? std::optional(leader->id()) : std::nullopt,
          .is_leaving = farewell_ == Farewell::kLeft,
          .roll = roll_};
}

void Telemetry::tell_of_quiet_children(LocalTime now) {
  if (!lookups_.last_heard) return;
  for (const PathStatus& child : status_.children) children_[node_id(child.name)] = now;
  std::erase_if(children_,
                [now](const auto& child) { return now > child.second + kQuietAfter + kTellFor; });
  std::vector<NodeId> quiet;
  for (const auto& [child, fed_at] : children_) {
    const Duration silence = now - lookups_.last_heard(child).value_or(now);
    if (silence >= kQuietAfter && silence < kQuietAfter + kTellFor) quiet.push_back(child);
    if (quiet.size() == kMaxQuietChildren) break;
  }
  if (quiet.empty()) return;
  router_.send_to_source(now, encode_message(TelemetryMessage::kQuietChildren, quiet));
}

// A node that has no feed open cannot report, so those who have links to it speak for it.
void Telemetry::review_peers(LocalTime now) {
  if (!lookups_.peers || status_.role == Role::kEdge || now < review_peers_at_) return;
  review_peers_at_ = now + kReviewPeersEvery;
  std::vector<const Certificate*> expiring;
  if (status_.role == Role::kSource) inbox_.relays.emplace();
  for (const Peer* peer : lookups_.peers()) {
    if (inbox_.relays && peer->role() == Role::kRelay)
      (*inbox_.relays)[peer->name()] = {peer->region, peer->last_heard};
    if (status_.date && peer->certificate.expires < *status_.date + kKeyNotice &&
        !children_.contains(peer->id)) {
      expiring.push_back(&peer->certificate);
    }
  }
  for (size_t told = 0; told < std::min(expiring.size(), kKeysInAReview); ++told) {
    const Certificate& key = *expiring[keys_told_++ % expiring.size()];
    router_.send_to_source(now, encode_message(TelemetryMessage::kExpiringKey, key));
  }
}

void Telemetry::fill(NodeReport& report, std::uint64_t first_entry) const {
  report.first_entry = first_entry;
  // The report's length may take one more byte when it is full.
  size_t bytes = encode_message(TelemetryMessage::kReport, report).size() + 1;
  const auto fits = [&bytes](const Entry& entry) {
    bytes += listed_bytes(entry);
    return bytes <= kRoutedMessageBytes;
  };
  for (size_t index = first_entry - first_kept_; index < kept_.size(); ++index) {
    if (!fits(kept_[index])) return;
    report.entries.push_back(kept_[index]);
  }
  if (auto growing = own_entries_.growing(); growing && fits(*growing)) {
    report.growing = std::move(growing);
  }
}

std::uint64_t Telemetry::send_report(LocalTime now) {
  const bool has_unsent = first_unsent_ < entries_made();
  reported_period_ = as_report_period(period_s_);
  const Duration pause = has_unsent ? kRepeatAfter : reported_period_;
  urgent_reports_ = std::max(urgent_reports_ - 1, 0);
  reported_at_ = now;
  // The spread keeps nodes that started together from reporting together.
  report_at_ = now + from_seconds(to_seconds(pause) * random_.between(0.85, 1.1));

  NodeReport report = blank_report();
  fill(report, first_unsent_);
  router_.send_to_source(now, encode_message(TelemetryMessage::kReport, report));
  // A node in trouble has the longest summary, and the most to tell.
  if (const std::uint64_t next = report.first_entry + report.entries.size();
      next < entries_made()) {
    report = {boot_, sequence_,   {.name = status_.name, .role = status_.role},
              true,  first_kept_, entries_made()};
    fill(report, next);
    router_.send_to_source(now, encode_message(TelemetryMessage::kReport, report));
  }
  return report.first_entry + report.entries.size();
}

void Telemetry::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  if (inbox_.messages.size() >= kMaxMessagesInATick) return;
  inbox_.messages.push_back({sender, Bytes(message.begin(), message.end())});
  if (lookups_.routes == nullptr) return;
  LocalTime& due = introduce_at_.try_emplace(sender.id, kLongAgo).first->second;
  if (now < due || inbox_.certificates.size() == kMostCertificates) return;
  due = now + from_seconds(to_seconds(kIntroduceEvery) * random_.between(0.5, 1));
  if (const Certificate* certificate = lookups_.routes->certificate_of(sender.id)) {
    inbox_.certificates.push_back(*certificate);
  }
}

void Telemetry::handle_from_source(LocalTime now, ByteView message) {
  if (message.front() == static_cast<std::uint8_t>(TelemetryMessage::kReceipt)) {
    const auto receipt = decode_body<Receipt>(message.subspan(1));
    if (receipt && receipt->node == self()) take_receipt(now, *receipt);
  } else if (status_.role == Role::kSource && inbox_.messages.size() < kMaxMessagesInATick) {
    inbox_.messages.push_back({std::nullopt, Bytes(message.begin(), message.end())});
  }
}

void Telemetry::run(LocalTime now, Errand errand) {
  const auto* outgoing = std::get_if<Outgoing>(&errand);
  if (const auto* parcel = std::get_if<Parcel>(&errand)) {
    send_back(now, *lookups_.host, *parcel);
  } else if (outgoing == nullptr) {
    lookups_.routes->prepare(std::get<RouteSealer>(std::move(errand)));
  } else if (outgoing->to) {
    router_.send_from_source(now, *outgoing->to, outgoing->message);
  } else {
    router_.send_to_source(now, outgoing->message);
  }
}

void Telemetry::take_receipt(LocalTime now, const Receipt& receipt) {
  if (receipt.request != Request::kNone) {
    if (receipt.request == Request::kEntries) own_entries_.finish_played();
    urgent_reports_ = std::max(urgent_reports_, 1);
    report_at_ = std::min(report_at_, reported_at_ + kShortestPause);
    return;
  }
  // A new leader may lack what the last one had, so this can go back.
  const std::uint64_t next = std::clamp(receipt.next_entry, first_kept_, entries_made());
  if (receipt.boot != boot_) return;
  period_s_ = receipt.period_s;
  if (std::exchange(first_unsent_, next) == next) return;
  const std::uint64_t stored = std::min(receipt.first_unstored, next);
  receipted_.first = std::min(receipted_.first, stored);
  if (now >= receipted_.second + kKeepAfterReceipt) {
    forget_before(std::exchange(receipted_, {stored, now}).first);
  }
  if (next == entries_made()) {
    report_at_ = reported_at_ + reported_period_;
  } else {
    urgent_reports_ = std::max(urgent_reports_, 1);
  }
}

void Telemetry::forget_before(std::uint64_t number) {
  for (; first_kept_ < number; ++first_kept_) kept_.pop_front();
  first_unsent_ = std::max(first_unsent_, first_kept_);
}

}  // namespace lockstep
