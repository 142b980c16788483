#include "app/apply/standing.h"

#include <fmt/format.h>

#include <algorithm>
#include <nlohmann/json.hpp>

#include "app/config/applied_plan.h"
#include "app/config/contested_ports.h"

namespace lockstep {
namespace {

using State = HostStanding::State;

/// In the order of State.
constexpr std::array<std::string_view, 6> kLabels{"In force", "Restart",  "Refused",
                                                  "Differs",  "Own file", "No answer"};
constexpr std::array<std::string_view, 6> kJsonNames{"in_force", "restart",  "refused",
                                                     "differs",  "own_file", "no_answer"};

/// A host's words must not steer the operator's terminal.
std::string printable(std::string text) {
  std::ranges::replace_if(
      text, [](unsigned char letter) { return std::iscntrl(letter) != 0; }, ' ');
  return text;
}

}  // namespace

Expectation::Expectation(const Plan& plan, const Layout& layout, const Admissions& admitted,
                         const Credentials& visitor, const Position& position)
    : stamps_(admitted.stamps), position_(position) {
  for (const PlannedHost& host : plan.hosts) {
    Expected& expected = expected_[order_.emplace_back(node_id(host.name))];
    expected.name = host.name;
    if (const Certificate* key = admitted.find(host.name)) {
      expected.key_issued = key->issued;
      expected.settings = settings_proof(visitor, *key, meaning_of(host.text));
      if (host.role != Role::kEdge) continue;
      const std::string written = text_or_nothing(layout.stem_of(host.name) += ".toml");
      expected.written_stamp = planned_at_in(written);
      expected.written_settings = settings_proof(visitor, *key, meaning_of(written));
    }
  }
}

std::vector<NodeId> Expectation::hosts() const { return order_; }

bool Expectation::has_unknown_file(const PlanReceipt& receipt) const {
  if (!receipt.file_stamp) return false;
  const UtcTime stamp = *receipt.file_stamp;
  const Expected& expected = expected_.at(receipt.host);
  if (stamp == expected.written_stamp) return receipt.settings != expected.written_settings;
  // A file that has set a later part aside has been edited.
  return stamp < receipt.part_version ||
         (stamp != UtcTime{} && !std::ranges::binary_search(stamps_, stamp));
}

HostStanding Expectation::judge(const PlanReceipt& receipt) const {
  const Expected& expected = expected_.at(receipt.host);
  const auto stands = [&](State state, const std::string& detail) {
    return HostStanding{expected.name, state, printable(detail), printable(receipt.program),
                        printable(receipt.local)};
  };
  const bool lacks_file = receipt.failure.find(HostPart::kLeavesOut) != std::string::npos;
  if (lacks_file || (receipt.settings != expected.settings && !receipt.failure.empty())) {
    std::string why = receipt.failure;
    if (const size_t aside = why.find(kLikeAFile); aside != std::string::npos)
      why.erase(aside, kLikeAFile.size());
    if (!why.starts_with(HostPart::kForAnotherKey)) return stands(State::kRefused, why);
    const std::string_view cure = receipt.key_issued > expected.key_issued
                                      ? "this host's is newer, so copy it to its folder here"
                                      : "give this host its new folder";
    return stands(State::kRefused, fmt::format("{}; {}", HostPart::kForAnotherKey, cure));
  }
  const bool has_old_key = receipt.key_issued < expected.key_issued;
  if (receipt.settings != expected.settings && has_unknown_file(receipt)) {
    return stands(State::kOwnFile, has_old_key ? "and an old key" : "");
  }
  if (has_old_key) return stands(State::kDiffers, "its key");
  if (receipt.settings != expected.settings) return stands(State::kDiffers, "its settings");
  // Keepers that were chosen a moment ago change no right.
  Position held = receipt.position;
  held.has_keepers = position_.has_keepers;
  if (!held.has_edition_of(position_)) return stands(State::kDiffers, "its rights");
  return stands(receipt.for_restart.empty() ? State::kInForce : State::kRestart,
                receipt.for_restart);
}

std::vector<HostStanding> Expectation::judge(const DeskVisit::Receipts& receipts) const {
  std::vector<HostStanding> standings;
  for (const NodeId host : order_) {
    const auto receipt = receipts.find(host);
    standings.push_back(receipt != receipts.end() ? judge(receipt->second)
                                                  : HostStanding{expected_.at(host).name});
  }
  return standings;
}

bool Standing::has_any(State state) const {
  return std::ranges::count(hosts, state, &HostStanding::state) > 0;
}

bool Standing::matches() const {
  return changes.empty() &&
         std::ranges::count(hosts, State::kInForce, &HostStanding::state) == std::ssize(hosts);
}

std::string Standing::text() const {
  std::map<std::tuple<State, std::string, std::string>, std::vector<std::string>> groups;
  std::map<std::string, std::vector<std::string>> with_local;
  for (const HostStanding& host : hosts) {
    if (!host.local.empty()) with_local[host.local].push_back(host.name);
    groups[{host.state, host.detail, host.program}].push_back(host.name);
  }
  std::string text = changes;
  for (const auto& [group, names] : groups) {
    const auto& [state, detail, program] = group;
    text += fmt::format("{}{}{}: {}\n", kLabels.at(static_cast<size_t>(state)),
                        detail.empty() ? "" : " (" + detail + ")",
                        program.empty() ? "" : ", version " + program, fmt::join(names, " "));
  }
  for (const auto& [effect, names] : with_local)
    text += fmt::format("With a local.toml ({}): {}\n", effect, fmt::join(names, " "));
  if (over_plan.empty()) return text;
  return text + "Commands have laid these rights over the plan:\n" + over_plan +
         "To drop one, `withdraw` or `grant` it. To drop all, apply with --force.\n";
}

std::string Standing::json(bool was_applied) const {
  using Json = nlohmann::ordered_json;
  const auto lines_of = [](const std::string& text) {
    Json lines = Json::array();
    for (size_t at = 0; at < text.size(); at = text.find('\n', at) + 1) {
      const size_t start = text.find_first_not_of(' ', at);
      lines.push_back(text.substr(start, text.find('\n', at) - start));
    }
    return lines;
  };
  Json all{{"applied", was_applied},
           {"matches", was_applied ? Standing{"", hosts}.matches() : matches()},
           {"changes", lines_of(changes)},
           {"over_plan", lines_of(over_plan)},
           {"hosts", Json::array()}};
  for (const HostStanding& host : hosts) {
    all["hosts"].push_back({{"name", host.name},
                            {"state", kJsonNames.at(static_cast<size_t>(host.state))},
                            {"detail", host.detail},
                            {"local", host.local},
                            {"version", host.program.empty() ? Json() : Json(host.program)}});
  }
  return all.dump(2, ' ', false, Json::error_handler_t::replace) + "\n";
}

bool knows_table(const Admissions& admitted, UtcTime version) {
  return admitted.rights.read().value_or(FiledTable{}).is_or_follows(version) ||
         version == UtcTime{} || version == admitted.unconfirmed;
}

bool has_revoked_listed(const Admissions& admitted, const Rights& running,
                        const std::string& host) {
  const UtcTime revoked = admitted.revoked_until(host);
  const auto is_covered = [&](UtcTime plan) {
    return plan <= revoked || knows_table(admitted, plan);
  };
  return revoked != UtcTime{} && is_covered(running.planned_at) && is_covered(running.applied_at);
}

std::optional<PlanReceipt> choose_server(const std::map<NodeId, UtcTime>& revoked_until,
                                         const std::vector<NodeId>& servers,
                                         const DeskVisit::Receipts& receipts) {
  const auto rank = [&](const PlanReceipt& receipt) {
    const auto revoked = revoked_until.find(receipt.host);
    const bool is_sound = revoked == revoked_until.end() || receipt.key_issued > revoked->second;
    return std::tuple(is_sound, receipt.position);
  };
  std::optional<PlanReceipt> best;
  for (const NodeId server : servers) {
    if (receipts.contains(server) && (!best || rank(receipts.at(server)) > rank(*best)))
      best = receipts.at(server);
  }
  return best;
}

}  // namespace lockstep
