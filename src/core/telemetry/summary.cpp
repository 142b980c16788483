#include "core/telemetry/summary.h"

#include "core/base/codec.h"
#include "core/link/router.h"

namespace lockstep {
namespace {

/// The rest of a routed message is for the report's own fields.
constexpr size_t kSummaryBytes = kRoutedMessageBytes - 80;
constexpr size_t kTroubleBytes = 240;
constexpr size_t kLegNameBytes = 80;

}  // namespace

std::string shorten(std::string_view text, size_t limit) {
  constexpr std::string_view kEllipsis = "...";
  if (text.size() <= limit) return std::string(text);
  size_t end = limit - kEllipsis.size();
  while (end > 0 && (static_cast<std::uint8_t>(text[end]) & 0xc0U) == 0x80U) --end;
  return std::string(text.substr(0, end)).append(kEllipsis);
}

NodeSummary summarize(const NodeStatus& status, std::string_view input_faults,
                      const std::function<void(NodeSummary&)>& amend) {
  NodeSummary summary{.name = status.name,
                      .region = status.region,
                      .given_site = status.site == status.name ? "" : status.site,
                      .role = status.role,
                      .state = status.state,
                      .key_shared = status.duplicate.has_value(),
                      .key_issued = status.key_issued,
                      .key_expires = status.key_expires,
                      .parent = status.parent,
                      .backup = status.backup,
                      .survives_parent_death = status.survives_parent_death,
                      .failovers = static_cast<std::uint32_t>(status.failovers),
                      .children = static_cast<std::uint32_t>(status.children.size()),
                      .spare_children = status.spare_children,
                      .stalls = static_cast<std::uint32_t>(status.stalls),
                      .time_to_spare = status.time_to_spare,
                      .lowest_latency = status.lowest_latency,
                      .clock = status.clock,
                      .input_faults = shorten(input_faults, kLegNameBytes),
                      .why_cold = status.why_cold};
  if (amend) amend(summary);
  // What does not fit is left out, the least urgent first.
  size_t bytes = encode_body(summary).size();
  const auto add = [&bytes](auto& list, auto item) {
    const size_t more = listed_bytes(item);
    if (bytes + more > kSummaryBytes) return;
    bytes += more;
    list.push_back(std::move(item));
  };
  for (const LineStatus& line : status.lines) add(summary.lines, line);
  for (const std::string& trouble : status.troubles) {
    add(summary.troubles, shorten(trouble, kTroubleBytes));
  }
  for (LegStatus leg : status.input ? status.input->legs : std::vector<LegStatus>{}) {
    leg.name = shorten(leg.name, kLegNameBytes);
    add(summary.legs, std::move(leg));
  }
  for (const SupplierStatus& supplier : status.suppliers) add(summary.suppliers, supplier);
  return summary;
}

}  // namespace lockstep
