#include "os/rist/report.h"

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
  const Part part(packet, report.clock ? kSenderReport : kReceiverReport, 0, report.source);
  if (!report.clock) return;
  append<std::uint64_t>(packet, ntp_time(report.clock->date));
  append<std::uint32_t>(packet, report.clock->stamp);
  // The counts of packets and bytes, which librist leaves out too.
  append<std::uint64_t>(packet, 0);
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
}

void write_ranges(Bytes& packet, const Report& report) {
  const Part part(packet, kApplication, kRanges, report.flow);
  append<std::uint32_t>(packet, kRist);
  for (const Report::Run& run : report.lacking) {
    append<std::uint16_t>(packet, run.first);
    append<std::uint16_t>(packet, run.count - 1);
  }
}

void read_masks(ByteView part, Report& report) {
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
    for (size_t at = kFirstWordAt; at < part.size(); at += 4) {
      report.lacking.push_back(
          {read<std::uint16_t>(part, at), read<std::uint16_t>(part, at + 2) + 1U});
    }
  } else if ((kind == kEchoRequest || kind == kEchoAnswer) && part.size() >= kEchoBytes) {
    (kind == kEchoRequest ? report.echo_request : report.echo_answer) =
        Report::Echo{.source = read<std::uint32_t>(part, 4),
                     .time = read<std::uint64_t>(part, 12),
                     .held = read<std::uint32_t>(part, 20) * 1us};
  }
}

}  // namespace

Bytes write_report(const Report& report) {
  Bytes packet;
  write_opening(packet, report);
  write_name(packet, report);
  if (!report.lacking.empty()) write_ranges(packet, report);
  if (report.echo_request) write_echo(packet, kEchoRequest, *report.echo_request);
  if (report.echo_answer) write_echo(packet, kEchoAnswer, *report.echo_answer);
  return packet;
}

std::optional<Report> parse_report(ByteView packet) {
  if (packet.size() < 8 || (packet[1] != kSenderReport && packet[1] != kReceiverReport)) return {};
  Report report{.source = read<std::uint32_t>(packet, 4)};
  bool has_name = false;
  while (!packet.empty()) {
    if (packet.size() < 4 || (packet[0] & 0xc0U) != kVersion) return {};
    const size_t size = size_t{4} * (1 + read<std::uint16_t>(packet, 2));
    if (size > packet.size()) return {};
    const ByteView part = packet.first(size);
    has_name |= part[1] == kDescription;
    if (part[1] == kMasks && (part[0] & 0x1fU) == 1) read_masks(part, report);
    if (part[1] == kApplication) read_application(part, report);
    packet = packet.subspan(size);
  }
  return has_name ? std::optional(report) : std::nullopt;
}

}  // namespace lockstep::rist
