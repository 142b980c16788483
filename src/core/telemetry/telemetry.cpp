#include "core/telemetry/telemetry.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// However often a node is asked, and whatever happens to it, it reports no faster than this.
constexpr Duration kShortestPause = 180ms;
/// Longer than a round trip to the standby by way of the leader.
constexpr Duration kRepeatAfter = 1s;
/// Of news that the wall must have at once, through any loss.
constexpr int kUrgentCopies = 4;
constexpr int kMaxLastReports = 8;
/// A child that is being fed answers several times in this.
constexpr Duration kQuietAfter = 400ms;
/// The source is told at each tick, for longer than a burst of loss or a change of route lasts.
constexpr Duration kTellFor = 2500ms;
constexpr size_t kMaxQuietChildren = 100;

template <class Message>
std::optional<Message> read(TelemetryMessage type, ByteView message) {
  if (message.front() != static_cast<std::uint8_t>(type)) return std::nullopt;
  return decode<Message>(message.subspan(1));
}

bool is_from(const Sender& sender, const NodeReport& report) {
  const NodeSummary& summary = report.summary;
  return node_id(summary.name) == sender.id && summary.role == sender.role &&
         is_valid_name(summary.name) &&
         (summary.given_site.empty() || is_valid_name(summary.given_site));
}

std::string_view name_of(const std::optional<PathStatus>& path) {
  return path ? std::string_view(path->name) : std::string_view{};
}

}  // namespace

Lookups lookups_in(Host& host, const std::string& feed) {
  const auto last_heard = [&host](NodeId node) -> std::optional<LocalTime> {
    const Peer* peer = host.links().find(node);
    return peer != nullptr ? std::optional(peer->last_heard) : std::nullopt;
  };
  const auto exclusion = [&host, feed](LocalTime now,
                                       const NodeSummary& node) -> std::optional<Standing> {
    if (host.links().is_revoked({.name = node.name, .issued = node.key_issued})) {
      return Standing::kRevoked;
    }
    if (node.role != Role::kEdge || host.has_right(now, node_id(node.name), feed)) return {};
    return Standing::kNoRight;
  };
  const auto allows_site = [&host](std::string_view node, std::string_view site) {
    return host.control().membership().allows_site(node, site_id(site));
  };
  return {last_heard, exclusion, allows_site};
}

Telemetry::Telemetry(Router& router, StatusReader read_status, std::uint64_t seed,
                     EntryListener on_entry, Lookups lookups)
    : router_(router),
      read_status_(std::move(read_status)),
      on_entry_(std::move(on_entry)),
      lookups_(std::move(lookups)),
      random_(seed),
      boot_(static_cast<std::uint32_t>(random_.next())) {}

void Telemetry::tick(LocalTime now) {
  read_node(now);
  update_own_view(now);
  tell_of_quiet_children(now);
  if (const Certificate* leader = router_.leader()) {
    const std::optional<NodeId> former = std::exchange(leader_, leader->id());
    if (leading() && former && former != leader_) view_.suspect_former_leader(now, *former);
  }
  if (now >= report_at_ || (urgent_reports_ > 0 && now - reported_at_ >= kShortestPause)) {
    send_report(now);
  }
  for (const Receipt& request : view_.chase(now, date(now), self(), lookups_.exclusion)) {
    send_receipt(now, request);
  }
}

void Telemetry::read_node(LocalTime now) {
  const NodeStatus before = std::exchange(status_, read_status_(now));
  status_at_ = now;
  const bool delivered_nothing = own_entries_.delivers_nothing();
  own_entries_.tick(
      now, status_,
      lookups_.take_deliveries ? lookups_.take_deliveries() : std::vector<OutputDeliveries>{});
  if (status_.date) view_.set_dating(dating_of(status_));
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
  update_own_view(now);
  // There is no time to wait for receipts, so each report goes several times.
  for (int report = 0; report < kMaxLastReports && (report == 0 || !unsent_.empty()); ++report) {
    std::uint64_t sent_until = 0;
    for (int copy = 0; copy < kUrgentCopies; ++copy) sent_until = send_report(now);
    take_receipt({self(), boot_, sent_until});
  }
}

NodeReport Telemetry::blank_report() {
  NodeReport report{.boot = boot_, .sequence = ++sequence_, .summary = summarize(status_)};
  if (status_.date && status_.clock.locked) {
    report.made_at = FeedTime{status_.date->time_since_epoch() - status_.date_offset};
    report.timeline = dating_of(status_).timeline;
  }
  report.summary.viewers = viewers_;
  report.summary.farewell = farewell_;
  report.summary.delivers_nothing = own_entries_.delivers_nothing();
  return report;
}

void Telemetry::update_own_view(LocalTime now) {
  NodeReport report = blank_report();
  report.first_entry = first_unsent_ + unsent_.size();
  report.entries = own_entries_.take();
  std::ranges::move(view_.take_exclusions(), std::back_inserter(report.entries));
  report.complete_until = own_entries_.complete_until();
  for (const Entry& entry : report.entries) {
    // Every node ends these at the same instant, so they wait for its next report.
    const bool is_routine = entry.kind == kPlayedEntry || entry.describes_feed();
    if (!is_routine) urgent_reports_ = std::max(urgent_reports_, 1);
    unsent_.push_back(entry);
  }
  for (; unsent_.size() > kMaxUnsentEntries; ++first_unsent_) unsent_.pop_front();
  accept(now, std::move(report), false);
}

void Telemetry::tell_of_quiet_children(LocalTime now) {
  if (!lookups_.last_heard) return;
  for (const PathStatus& child : status_.children) children_[node_id(child.name)] = now;
  std::erase_if(children_,
                [now](const auto& child) { return now > child.second + kQuietAfter + kTellFor; });
  QuietChildren quiet{self()};
  for (const auto& [child, fed_at] : children_) {
    const Duration silence = now - lookups_.last_heard(child).value_or(now);
    if (silence >= kQuietAfter && silence < kQuietAfter + kTellFor) quiet.children.push_back(child);
    if (quiet.children.size() == kMaxQuietChildren) break;
  }
  if (quiet.children.empty()) return;
  router_.send_to_source(now, encode(TelemetryMessage::kQuietChildren, quiet));
}

void Telemetry::fill(NodeReport& report) const {
  report.first_entry = first_unsent_;
  report.complete_until = own_entries_.complete_until();
  size_t bytes = encode(TelemetryMessage::kReport, report).size();
  for (const Entry& entry : unsent_) {
    bytes += encode(entry).size();
    if (bytes > kRoutedMessageBytes) {
      report.complete_until.reset();
      break;
    }
    report.entries.push_back(entry);
  }
}

std::uint64_t Telemetry::send_report(LocalTime now) {
  const Duration pause = unsent_.empty() ? kReportPeriod : kRepeatAfter;
  urgent_reports_ = std::max(urgent_reports_ - 1, 0);
  reported_at_ = now;
  // The spread keeps nodes that started together from reporting together.
  report_at_ = now + from_seconds(to_seconds(pause) * random_.between(0.85, 1.1));

  NodeReport report = blank_report();
  fill(report);
  router_.send_to_source(now, encode(TelemetryMessage::kReport, report));
  if (!report.complete_until && report.entries.empty()) {
    report = {boot_, ++sequence_, {.name = status_.name, .role = status_.role}, true};
    fill(report);
    router_.send_to_source(now, encode(TelemetryMessage::kReport, report));
  }
  return report.first_entry + report.entries.size();
}

void Telemetry::accept(LocalTime now, NodeReport report, bool writes_receipt) {
  const NodeId node = node_id(report.summary.name);
  const std::uint32_t boot = report.boot;
  std::string& site = report.summary.given_site;
  if (lookups_.allows_site && !lookups_.allows_site(report.summary.name, site)) site.clear();
  writes_receipt = writes_receipt && !report.entries.empty();
  for (NodeEntry& entry : view_.accept(now, date(now), std::move(report))) {
    entry.feed = status_.feed;
    if (on_entry_) on_entry_(std::move(entry));
  }
  if (const auto receipt = view_.receipt(node, boot); receipt && writes_receipt) {
    send_receipt(now, *receipt);
  }
}

bool Telemetry::pass_to_standby(LocalTime now, NodeId sender, ByteView message) {
  if (sender == standby_ || now - standby_heard_at_ >= kSilentAfter) return false;
  router_.send_from_source(now, standby_, message);
  return true;
}

void Telemetry::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  if (auto report = read<NodeReport>(TelemetryMessage::kReport, message)) {
    if (!is_from(sender, *report)) return;
    if (sender.role == Role::kSource && sender.id != self()) {
      standby_ = sender.id;
      standby_heard_at_ = report->summary.farewell ? kLongAgo : now;
    }
    const bool is_passed_on = pass_to_standby(now, sender.id, message);
    if (sender.id != self()) {
      accept(now, std::move(*report), !is_passed_on);
    } else if (!is_passed_on) {
      take_receipt({self(), boot_, report->first_entry + report->entries.size()});
    }
  } else if (const auto receipt = read<Receipt>(TelemetryMessage::kReceipt, message)) {
    if (sender.role == Role::kSource) send_receipt(now, *receipt);
  } else if (const auto quiet = read<QuietChildren>(TelemetryMessage::kQuietChildren, message)) {
    if (quiet->parent != sender.id) return;
    pass_to_standby(now, sender.id, message);
    view_.suspect(now, *quiet);
  }
}

void Telemetry::handle_from_source(LocalTime now, ByteView message) {
  if (const auto receipt = read<Receipt>(TelemetryMessage::kReceipt, message)) {
    if (receipt->node == self()) take_receipt(*receipt);
  } else if (status_.role != Role::kSource) {
    return;
  } else if (auto report = read<NodeReport>(TelemetryMessage::kReport, message)) {
    if (report->summary.name != status_.name) accept(now, std::move(*report), true);
  } else if (const auto quiet = read<QuietChildren>(TelemetryMessage::kQuietChildren, message)) {
    view_.suspect(now, *quiet);
  }
}

void Telemetry::send_receipt(LocalTime now, const Receipt& receipt) {
  if (receipt.node == self()) {
    take_receipt(receipt);
  } else if (leading()) {
    router_.send_from_source(now, receipt.node, encode(TelemetryMessage::kReceipt, receipt));
  } else {
    router_.send_to_source(now, encode(TelemetryMessage::kReceipt, receipt));
  }
}

void Telemetry::take_receipt(const Receipt& receipt) {
  const bool is_request = receipt.request != Request::kNone;
  if (receipt.request == Request::kEntries) own_entries_.finish_played();
  if (is_request) urgent_reports_ = std::max(urgent_reports_, 1);
  // The leader's request may be ahead of what the standby holds, so it frees nothing.
  if (receipt.boot != boot_ || is_request || receipt.next_entry <= first_unsent_) return;
  for (; !unsent_.empty() && first_unsent_ < receipt.next_entry; ++first_unsent_) {
    unsent_.pop_front();
  }
  if (unsent_.empty()) {
    report_at_ = reported_at_ + kReportPeriod;
  } else {
    urgent_reports_ = std::max(urgent_reports_, 1);
  }
}

bool Telemetry::leading() const {
  const Certificate* leader = router_.leader();
  return leader != nullptr && leader->name == status_.name;
}

}  // namespace lockstep
