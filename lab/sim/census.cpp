#include "lab/sim/census.h"

#include "core/host/messages.h"
#include "core/host/outbox.h"
#include "core/telemetry/messages.h"

namespace lockstep::lab {
namespace {

constexpr std::string_view kFeedItself = "symbols and parity";

template <class Type>
bool is(std::uint8_t type, Type named) {
  return type == static_cast<std::uint8_t>(named);
}

std::string_view name_of(std::uint8_t type) {
  if (is(type, FeedMessage::kOrder)) return "orders";
  if (is(type, TreeMessage::kProbe)) return "probes";
  if (is(type, TreeMessage::kOffer)) return "offers";
  if (is(type, TelemetryMessage::kReport)) return "reports";
  if (is(type, TelemetryMessage::kReceipt)) return "receipts";
  if (is(type, TreeMessage::kBallot) || is(type, TreeMessage::kBriefing)) return "lease";
  switch (channel_of(type)) {
    case Channel::kLink:
      return "links";
    case Channel::kFeed:
      return kFeedItself;
    case Channel::kTree:
      return "epochs and lists";
    case Channel::kClock:
      return "clock";
    case Channel::kTelemetry:
      return "other telemetry";
    case Channel::kControl:
      return "decisions";
    case Channel::kSources:
      return "between sources";
    case Channel::kHost:
      break;
  }
  return "between hosts";
}

}  // namespace

void Census::count(ByteView datagram) {
  ++datagrams_;
  if (datagram.empty()) return;
  if (!is(datagram[0], HostMessage::kBundle)) return count_message(datagram);
  ByteView body = datagram.subspan(1);
  for (ByteView one = take_bundled(body); !one.empty(); one = take_bundled(body))
    count_message(one);
}

void Census::count_message(ByteView message) {
  const size_t bytes = message.size();
  take_tag(message);
  if (message.empty()) return;
  std::uint8_t type = message[0];
  if (is(type, TreeMessage::kUp) || is(type, TreeMessage::kDown)) {
    ByteView carried = message.subspan(1);
    if (take_with_length(carried) && !carried.empty()) type = carried[0];
  }
  Tally& tally = kinds_[type];
  ++tally.count;
  tally.bytes += bytes;
}

void Census::add(const Census& other) {
  datagrams_ += other.datagrams_;
  for (const auto& [type, tally] : other.kinds_) {
    kinds_[type].count += tally.count;
    kinds_[type].bytes += tally.bytes;
  }
}

MessageReport Census::report(std::string senders, size_t hosts, Duration time) const {
  const auto rate = [&](std::uint64_t count) {
    return static_cast<double>(count) / static_cast<double>(hosts) / to_seconds(time);
  };
  MessageReport report{.senders = std::move(senders), .datagrams = rate(datagrams_)};
  for (const auto& [type, tally] : kinds_) {
    const std::string_view name = name_of(type);
    const MessageRate more{rate(tally.count), 8e-3 * rate(tally.bytes)};
    report.kinds[std::string(name)] += more;
    if (name != kFeedItself) report.beside_feed += more;
  }
  return report;
}

}  // namespace lockstep::lab
