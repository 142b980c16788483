#include "app/console/filed_records.h"

#include <fmt/format.h>

#include "app/plan/rights_change.h"
#include "os/net/os_clock.h"

namespace lockstep {

std::string issue_filed_records(const Config& config, Control& control, EventSink& events) {
  std::string refusals;
  const auto refuse = [&](std::string message) {
    refusals += message + "\n";
    events.report({Severity::kError, "control_refused", std::move(message)});
  };
  const auto issue = [&](const ControlRecord& record) {
    try {
      control.issue(local_now(), utc_now(), record);
    } catch (const std::runtime_error& error) {
      refuse(fmt::format("one of the file's rights or revocations was refused: {}", error.what()));
    }
  };
  std::ranges::for_each(config.revocations, issue);
  const std::string changes =
      control.has_whole_table() ? unforeseen_changes(control.rights_pages(), config.rights) : "";
  if (changes.empty()) {
    const auto decide = [config, &control, &events] {
      issue_filed_records(config, control, events);
    };
    if (!control.presume(local_now(), config.rights, decide)) {
      std::ranges::for_each(config.rights, issue);
    }
  } else {
    refuse(fmt::format(
        "the rights in force are kept. The file's were not made from them, and would change "
        "them:\n{}If that is meant, hand the file over with `lockstep rights --force`",
        changes));
  }
  return refusals;
}

}  // namespace lockstep
