#include "core/account/output_times.h"

#include <fmt/format.h>

#include "core/base/random.h"

namespace lockstep {
namespace {

/// Up to format 3, a list held a tag for each output, as the names would not fit in one entry.
bool lists(const Entry& list, std::string_view output) {
  const std::string tag = fmt::format(" {:08x}", static_cast<std::uint32_t>(stable_hash(output)));
  return list.message.empty() || list.message.find(tag) != std::string::npos;
}

/// By the moment from which each holds: whether the host had the output.
std::map<UtcTime, bool> changes_of(const HostRecord& host, const std::string& output,
                                   const Axis& axis) {
  std::map<UtcTime, bool> changes;
  std::map<UtcTime, bool> own_changes;
  for (const Entry& entry : host.output_changes) {
    const UtcTime at = axis.place(entry.span(), entry.dating).from;
    if (entry.kind == kOutputsEntry) changes[kAllTime.from] = true;
    if (entry.kind == kOutputsEntry) changes[at] = lists(entry, output);
    if (entry.kind == kFeedOpenedEntry) changes[at] = false;
    if (entry.output == output) own_changes[at] = entry.kind == kOutputOpenedEntry;
  }
  const UtcTime first_start = changes.empty() ? kAllTime.to : changes.begin()->first;
  for (const auto& [at, has_it] : own_changes) changes[at] = has_it;
  if (changes.empty()) return changes;
  // A host that comes late was to have had the outputs that it starts with.
  const auto [at, has_it] = *changes.begin();
  changes.try_emplace(kAllTime.from, at == first_start ? has_it : !has_it);
  return changes;
}

}  // namespace

Spans times_without(const HostRecord& host, const std::string& output, const Axis& axis) {
  std::map<UtcTime, bool> changes = changes_of(host, output, axis);
  // The entry that opened it may be lost, or lie in a day that was not read.
  for (const auto& [id, boot] : host.outputs.at(output)) {
    for (const Span& told :
         Coverage{axis.place(boot.frames.played), axis.place(boot.frames.gaps)}.time()) {
      const auto next = changes.upper_bound(told.to - kUnseenPause);
      if (next != changes.begin()) changes[std::max(told.from, std::prev(next)->first)] = true;
    }
  }
  std::vector<Span> spans;
  for (const auto& [from, has_it] : changes) {
    if (!spans.empty()) spans.back().to = std::min(spans.back().to, from);
    if (!has_it) spans.push_back({from, kAllTime.to});
  }
  return Spans(std::move(spans));
}

}  // namespace lockstep
