#include "app/console/filed_records.h"

#include <fmt/format.h>

#include "app/plan/rights_change.h"
#include "os/net/os_clock.h"

namespace lockstep {

std::string issue_filed_records(LocalTime now, const Config& config, Control& control,
                                EventSink& events) {
  std::string refusals;
  const auto refuse = [&](std::string message) {
    refusals += message + "\n";
    events.report({Severity::kError, "control_refused", std::move(message)});
  };
  const auto issue = [&](const ControlRecord& record) {
    try {
      control.issue(now, utc_now(), record);
    } catch (const std::runtime_error& error) {
      refuse(fmt::format("one of the file's rights or revocations was refused: {}", error.what()));
    }
  };
  const auto decide = [config, &control, &events](LocalTime later) {
    issue_filed_records(later, config, control, events);
  };
  const auto is_pending = [&](const ControlRecord& revocation) {
    return is_operator(revocation.subject) && !control.holds(revocation);
  };
  control.await_source({});
  // Asked first, since the others have yet to hear of what is issued here.
  const bool is_up_to_date =
      std::ranges::any_of(config.revocations, is_pending) && control.is_up_to_date(now);
  for (const ControlRecord& revocation : config.revocations) {
    if (!is_operator(revocation.subject)) issue(revocation);
  }
  const std::vector<ControlRecord> pages = without_overruling(config.rights);
  const FiledRights filed = FiledRights::of(
      control.has_whole_table() ? control.rights_pages() : std::vector<ControlRecord>{},
      config.rights);
  if (filed.kind == FiledRights::Kind::kOvertaken) {
    refuse(fmt::format(
        "the rights in force are kept. The file's are from an earlier run of the plan, and would "
        "change them:\n{}Copy the plan's present files here; or to go back, run `lockstep apply "
        "--force`",
        filed.changes));
  } else if (!filed.changes.empty()) {
    refuse(fmt::format(
        "the rights in force are kept. The file's were not made from them, and would change "
        "them:\n{}If that is meant, hand the file over with `lockstep rights --force`",
        filed.changes));
  } else {
    if (control.presume(now, pages, decide)) return refusals;
    // To overrule would also void tables that this node has missed. That is done only to be rid
    // of the table of an operator who leaves, and can wait, since the file says the same.
    const bool overrules =
        filed.kind == FiledRights::Kind::kUnforeseen &&
        std::ranges::any_of(config.revocations,
                            std::bind_front(&Control::would_void_rights, &control));
    if (!overrules || is_up_to_date)
      std::ranges::for_each(overrules ? config.rights : pages, issue);
  }
  // What an operator has signed falls with their key, and older rights would then come back.
  for (const ControlRecord& revocation : config.revocations) {
    if (!is_pending(revocation)) continue;
    if (!is_up_to_date) {
      refuse(fmt::format(
          "the key of {} is not revoked yet, since this node may have missed rights that it has "
          "signed. That is tried again once the node and a source have compared their rights",
          revocation.subject));
      control.await_source(decide);
    } else if (control.would_void_rights(revocation)) {
      refuse(
          fmt::format("the key of {} is not revoked yet, since it has signed the rights in force. "
                      "Replace those "
                      "and reload again, or run `lockstep apply --force`",
                      revocation.subject));
    } else {
      issue(revocation);
    }
  }
  return refusals;
}

}  // namespace lockstep
