#include "os/rist/report.h"

#include <algorithm>

#include "core/base/progress.h"

namespace lockstep::rist {
namespace {

// The kinds of part.
constexpr std::uint8_t kSenderReport = 200;
constexpr std::uint8_t kReceiverReport = 201;
constexpr std::uint8_t kDescription = 202;
constexpr std::uint8_t kApplication = 204;
/// RFC 4585: each word is a number, and a bit for each of the next 16.
constexpr std::uint8_t kMasks = 205;

// The application's own kinds. In the first, each word is a number and how many more follow it.
constexpr std::uint8_t kRanges = 0;
constexpr std::uint8_t kEchoRequest = 2;
constexpr std::uint8_t kEchoAnswer = 3;
constexpr std::uint32_t kRist = 0x5249'5354;

constexpr std::uint8_t kVersion = 0x80;
constexpr size_t kEchoBytes = 24;
constexpr size_t kFirstWordAt = 12;
constexpr size_t kSenderReportBytes = 28;
constexpr size_t kReceiverReportBytes = 32;
/// The standard allows no more in one part.
constexpr size_t kMostRanges = 16;

/// Writes a part's header, and fills in its length when it goes.
class Part {
 public:
  Part(Bytes& packet, std::uint8_t kind, std::uint8_t count, std::uint32_t source)
      : packet_(packet), start_(packet.size()) {
    append<std::uint32_t>(packet, ((kVersion | count) << 24U) | (kind << 16U));
    append<std::uint32_t>(packet, source);
  }
  ~Part() {
    const size_t words = ((packet_.size() - start_) / 4) - 1;
    packet_[start_ + 2] = words >> 8U;
    packet_[start_ + 3] = words & 0xffU;
  }
  Part(const Part&) = delete;
  Part& operator=(const Part&) = delete;

 private:
  Bytes& packet_;
  size_t start_;
};

std::uint64_t ntp_time(UtcTime date) {
  constexpr std::uint64_t kSecondsAt1970 = 2'208'988'800;
  const Duration time = date.time_since_epoch();
  const auto fraction = static_cast<std::uint64_t>((time % 1s).count());
  return ((kSecondsAt1970 + (time / 1s)) << 32U) + ((fraction << 32U) / Duration{1s}.count());
}

void write_opening(Bytes& packet, const Report& report) {
  const Part part(packet, report.clock ? kSenderReport : kReceiverReport, report.reception ? 1 : 0,
                  report.source);
  if (const std::optional<Report::Clock>& clock = report.clock) {
    append<std::uint64_t>(packet, ntp_time(clock->date));
    append<std::uint32_t>(packet, clock->stamp);
    append<std::uint32_t>(packet, clock->packets);
    append<std::uint32_t>(packet, clock->payload_bytes);
  }
  if (const std::optional<Report::Reception>& reception = report.reception) {
    using Fractions = std::chrono::duration<std::int64_t, std::ratio<1, 65'536>>;
    append<std::uint32_t>(packet, reception->flow);
    append<std::uint32_t>(packet, (std::uint32_t{reception->fraction_lost} << 24U) |
                                      std::min(reception->lost, 0x7f'ffffU));
    append<std::uint32_t>(packet, reception->highest_sequence);
    append<std::uint32_t>(packet, reception->jitter.count());
    append<std::uint32_t>(packet, reception->date_mark);
    append<std::uint32_t>(packet,
                          std::chrono::floor<Fractions>(reception->since_date_mark).count());
  }
}

void write_name(Bytes& packet, const Report& report) {
  constexpr std::uint8_t kCname = 1;
  const Part part(packet, kDescription, 1, report.source);
  packet.push_back(kCname);
  packet.push_back(report.name.size());
  packet.insert(packet.end(), report.name.begin(), report.name.end());
  packet.resize((packet.size() + 4) / 4 * 4);
}

void write_echo(Bytes& packet, std::uint8_t kind, const Report::Echo& echo) {
  const Part part(packet, kApplication, kind, echo.source);
  append<std::uint32_t>(packet, kRist);
  append<std::uint64_t>(packet, echo.time);
  append<std::uint32_t>(packet, echo.held / 1us);
  packet.insert(packet.end(), echo.padding.begin(), echo.padding.end());
  packet.resize((packet.size() + 3) / 4 * 4);
}

void write_ranges(Bytes& packet, const Report& report) {
  for (std::span rest = report.lacking; !rest.empty();) {
    const std::span runs = rest.first(std::min(rest.size(), kMostRanges));
    rest = rest.subspan(runs.size());
    const Part part(packet, kApplication, kRanges, report.flow);
    append<std::uint32_t>(packet, kRist);
    for (const Report::Run& run : runs) {
      append<std::uint16_t>(packet, run.first);
      append<std::uint16_t>(packet, run.count - 1);
    }
  }
}

void read_opening(ByteView part, Report& report) {
  if (part[1] == kSenderReport && part.size() >= kSenderReportBytes) {
    report.date_mark = read<std::uint32_t>(part, 10);
  }
  if (part[1] == kReceiverReport && (part[0] & 0x1fU) > 0 && part.size() >= kReceiverReportBytes) {
    report.reception = {.date_mark = read<std::uint32_t>(part, 24)};
  }
}

void read_masks(ByteView part, Report& report) {
  if (part.size() >= kFirstWordAt) report.flow = read<std::uint32_t>(part, 8);
  for (size_t at = kFirstWordAt; at < part.size(); at += 4) {
    auto number = read<std::uint16_t>(part, at);
    for (unsigned mask = (read<std::uint16_t>(part, at + 2) << 1U) | 1U; mask != 0; mask >>= 1U) {
      if ((mask & 1U) != 0) report.lacking.push_back({number});
      ++number;
    }
  }
}

void read_application(ByteView part, Report& report) {
  if (part.size() < kFirstWordAt || read<std::uint32_t>(part, 8) != kRist) return;
  const std::uint8_t kind = part[0] & 0x1fU;
  if (kind == kRanges) {
    report.flow = read<std::uint32_t>(part, 4);
    for (size_t at = kFirstWordAt; at < part.size(); at += 4) {
      report.lacking.push_back(
          {read<std::uint16_t>(part, at), read<std::uint16_t>(part, at + 2) + 1U});
    }
  } else if ((kind == kEchoRequest || kind == kEchoAnswer) && part.size() >= kEchoBytes) {
    (kind == kEchoRequest ? report.echo_request : report.echo_answer) =
        Report::Echo{.source = read<std::uint32_t>(part, 4),
                     .time = read<std::uint64_t>(part, 12),
                     .held = read<std::uint32_t>(part, 20) * 1us,
                     .padding{part.begin() + kEchoBytes, part.end()}};
  }
}

}  // namespace

Bytes write_report(const Report& report) {
  Bytes packet;
  write_opening(packet, report);
  write_name(packet, report);
  write_ranges(packet, report);
  if (report.echo_request) write_echo(packet, kEchoRequest, *report.echo_request);
  if (report.echo_answer) write_echo(packet, kEchoAnswer, *report.echo_answer);
  return packet;
}

std::optional<Report> parse_report(ByteView packet) {
  if (packet.size() < 8 || (packet[1] != kSenderReport && packet[1] != kReceiverReport)) return {};
  Report report{.source = read<std::uint32_t>(packet, 4)};
  bool has_name = false;
  for (Progress progress; progress.has_left(packet.size());) {
    if (packet.size() < 4 || (packet[0] & 0xc0U) != kVersion) return {};
    const size_t size = size_t{4} * (1 + read<std::uint16_t>(packet, 2));
    if (size > packet.size()) return {};
    const ByteView part = packet.first(size);
    has_name |= part[1] == kDescription;
    read_opening(part, report);
    if (part[1] == kMasks && (part[0] & 0x1fU) == 1) read_masks(part, report);
    if (part[1] == kApplication) read_application(part, report);
    packet = packet.subspan(size);
  }
  return has_name ? std::optional(report) : std::nullopt;
}

}  // namespace lockstep::rist
