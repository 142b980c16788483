#include "core/telemetry/telemetry.h"

#include "core/base/codec.h"

namespace lockstep {
namespace {

/// However often a node is asked, and whatever happens to it, it reports no faster than this.
constexpr Duration kShortestPause = 180ms;
/// Longer than a round trip to the standby by way of the leader.
constexpr Duration kRepeatAfter = 1s;
constexpr int kGoodbyeCopies = 3;

template <class Message>
std::optional<Message> read(TelemetryMessage type, ByteView message) {
  if (message.front() != static_cast<std::uint8_t>(type)) return std::nullopt;
  return decode<Message>(message.subspan(1));
}

bool is_from(const Sender& sender, const NodeReport& report) {
  return node_id(report.summary.name) == sender.id && report.summary.role == sender.role;
}

}  // namespace

Telemetry::Telemetry(Router& router, StatusReader read_status, std::uint64_t seed,
                     EntryListener on_entry)
    : router_(router),
      read_status_(std::move(read_status)),
      on_entry_(std::move(on_entry)),
      random_(seed),
      boot_(static_cast<std::uint32_t>(random_.next())) {}

void Telemetry::tick(LocalTime now) {
  const Duration rest = now - std::exchange(ticked_at_, now).value_or(now);
  if (rest > kReportPeriod / 2) view_.discount(now, rest);
  NodeStatus status = read_status_(now);
  has_news_ |= status.state != status_.state || status.troubles.size() != status_.troubles.size();
  status_ = std::move(status);
  diary_.tick(now, status_);
  update_own_view(now);

  if (now >= report_at_ || (has_news_ && now - reported_at_ >= kShortestPause)) send_report(now);
  for (const Receipt& request : view_.chase(now, date())) send_receipt(now, request);
}

void Telemetry::stop(LocalTime now) {
  stopped_ = true;
  status_ = read_status_(now);
  diary_.close();
  update_own_view(now);
  for (int copy = 0; copy < kGoodbyeCopies; ++copy) send_report(now);
}

NodeReport Telemetry::blank_report() {
  NodeReport report{.boot = boot_, .sequence = ++sequence_, .summary = summarize(status_)};
  report.summary.viewers = viewers_;
  report.summary.stopped = stopped_;
  return report;
}

void Telemetry::update_own_view(LocalTime now) {
  NodeReport report = blank_report();
  report.first_entry = first_unsent_ + unsent_.size();
  report.entries = diary_.take();
  for (const Entry& entry : report.entries) {
    // Every node ends these at the same instant, so they wait for its next report.
    has_news_ |= entry.kind != kPlayedEntry && entry.kind != kOnAirEntry;
    unsent_.push_back(entry);
  }
  for (; unsent_.size() > kMaxUnsentEntries; ++first_unsent_) unsent_.pop_front();
  accept(now, std::move(report));
}

void Telemetry::send_report(LocalTime now) {
  NodeReport report = blank_report();
  report.first_entry = first_unsent_;
  size_t bytes = encode(TelemetryMessage::kReport, report).size();
  for (const Entry& entry : unsent_) {
    bytes += encode(entry).size();
    if (bytes > kRoutedMessageBytes) break;
    report.entries.push_back(entry);
  }
  const Duration pause = unsent_.empty() ? kReportPeriod : kRepeatAfter;
  has_news_ = false;
  reported_at_ = now;
  // The spread keeps nodes that started together from reporting together.
  report_at_ = now + from_seconds(to_seconds(pause) * random_.between(0.85, 1.1));
  router_.send_to_source(now, encode(TelemetryMessage::kReport, report));
}

void Telemetry::accept(LocalTime now, NodeReport report) {
  for (SiteEntry& entry : view_.accept(now, date(), std::move(report))) {
    if (on_entry_) on_entry_(std::move(entry));
  }
}

void Telemetry::handle_from_node(LocalTime now, const Sender& sender, ByteView message) {
  if (auto report = read<NodeReport>(TelemetryMessage::kReport, message)) {
    if (is_from(sender, *report)) lead_report(now, sender, std::move(*report), message);
  } else if (const auto receipt = read<Receipt>(TelemetryMessage::kReceipt, message)) {
    if (sender.role == Role::kSource) send_receipt(now, *receipt);
  }
}

void Telemetry::lead_report(LocalTime now, const Sender& sender, NodeReport report,
                            ByteView message) {
  const bool own = sender.id == node_id(status_.name);
  const bool from_standby = sender.role == Role::kSource && !own;
  if (from_standby) {
    standby_ = sender.id;
    standby_heard_at_ = report.summary.stopped ? kLongAgo : now;
  }
  const bool has_entries = !report.entries.empty();
  if (!own) accept(now, std::move(report));

  if (!from_standby && now - standby_heard_at_ < kSilentAfter) {
    router_.send_from_source(now, standby_, message);
  } else if (const auto receipt = view_.receipt(sender.id); receipt && has_entries) {
    send_receipt(now, *receipt);
  }
}

void Telemetry::handle_from_source(LocalTime now, ByteView message) {
  if (const auto receipt = read<Receipt>(TelemetryMessage::kReceipt, message)) {
    if (receipt->node == node_id(status_.name)) take_receipt(*receipt);
    return;
  }
  auto report = read<NodeReport>(TelemetryMessage::kReport, message);
  if (!report || status_.role != Role::kSource || report->summary.name == status_.name) return;
  const NodeId node = node_id(report->summary.name);
  const bool has_entries = !report->entries.empty();
  accept(now, std::move(*report));
  if (const auto receipt = view_.receipt(node); receipt && has_entries) send_receipt(now, *receipt);
}

void Telemetry::send_receipt(LocalTime now, const Receipt& receipt) {
  if (receipt.node == node_id(status_.name)) {
    take_receipt(receipt);
  } else if (leading()) {
    router_.send_from_source(now, receipt.node, encode(TelemetryMessage::kReceipt, receipt));
  } else {
    router_.send_to_source(now, encode(TelemetryMessage::kReceipt, receipt));
  }
}

void Telemetry::take_receipt(const Receipt& receipt) {
  has_news_ |= receipt.wants_report;
  // The leader's request may be ahead of what the standby holds, so it frees nothing.
  if (receipt.boot != boot_ || receipt.wants_report || receipt.next_entry <= first_unsent_) return;
  for (; !unsent_.empty() && first_unsent_ < receipt.next_entry; ++first_unsent_) {
    unsent_.pop_front();
  }
  if (unsent_.empty()) {
    report_at_ = reported_at_ + kReportPeriod;
  } else {
    has_news_ = true;
  }
}

bool Telemetry::leading() const {
  const Certificate* leader = router_.leader();
  return leader != nullptr && leader->name == status_.name;
}

}  // namespace lockstep
