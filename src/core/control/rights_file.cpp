#include "core/control/rights_file.h"

#include <fmt/core.h>

#include <algorithm>
#include <functional>

#include "core/base/random.h"
#include "core/control/old_records.h"
#include "core/control/rights_change.h"
#include "core/log/log.h"

namespace lockstep {
namespace {

constexpr std::string_view kPurpose = "lockstep rights";
/// A file that is older than these is not known as an ancestor, and is refused all the same.
constexpr size_t kMostAncestors = 1000;

}  // namespace

FactMap FiledTable::facts() const {
  FactMap all;
  all.apply(content);
  return all;
}

UtcTime serial_after(std::span<const FiledTable> previous, UtcTime date) {
  UtcTime latest{};
  for (const FiledTable& table : previous) latest = std::max(latest, table.stamp.serial);
  // Two operators whose dates are both behind must not give their tables one serial.
  const Duration step(mix(date.time_since_epoch().count()) % Duration(100ms).count());
  return date > latest ? date : latest + 1ns + step;
}

RightsFile RightsFile::sign(const Rights& rights, const Signer& signer, UtcTime date,
                            std::span<const FiledTable> previous) {
  const Credentials* key = std::get_if<Credentials>(&signer);
  FiledTable filed;
  filed.stamp.serial = serial_after(previous, date);
  filed.stamp.signed_by = key != nullptr ? key->certificate.name : "the admitting key";
  filed.content = FactMap{}.edits_towards(facts_of(rights));
  std::set<UtcTime> ancestors;
  for (const FiledTable& earlier : previous) {
    ancestors.insert(earlier.stamp.serial);
    ancestors.insert(earlier.made_from.begin(), earlier.made_from.end());
    filed.edition = std::max(filed.edition, earlier.edition + 1);
    filed.stamp.covers_before = std::max(filed.stamp.covers_before, earlier.stamp.covers_before);
  }
  while (ancestors.size() > kMostAncestors) ancestors.erase(ancestors.begin());
  filed.made_from.assign(ancestors.begin(), ancestors.end());

  RightsFile file{pack(filed)};
  if (key != nullptr) file.author = key->certificate;
  const SigningKey signing(key != nullptr ? key->secret : std::get<Authority>(signer).secret);
  file.signature = signing.sign(kPurpose, file.table);
  return file;
}

std::optional<FiledTable> RightsFile::read() const {
  return old_pages.empty() ? unpack<FiledTable>(table) : old_table_in(old_pages);
}

std::vector<FiledTable> RightsFile::as_previous() const {
  std::vector<FiledTable> tables;
  if (std::optional<FiledTable> own = read()) tables.push_back(*std::move(own));
  return tables;
}

bool RightsFile::is_genuine(const Credentials& ours) const {
  if (!old_pages.empty()) {
    return std::ranges::all_of(old_pages, [&](const ControlRecord& page) {
      return page.is_of_rights() && page.is_genuine(ours);
    });
  }
  if (!author) return verify(ours.authority, kPurpose, table, signature);
  return is_operator(author->name) && author->is_signed_by(ours.authority) &&
         verify(author->key, kPurpose, table, signature);
}

void FileStanding::refuse_if_unforeseen() const {
  if (kind != Kind::kUnforeseen) return;
  throw RefusedChange(fmt::format(
      "the file was not made from the rights in force, and would change them:\n{}If that is "
      "meant, add --force",
      changes));
}

FileStanding FileStanding::of(const FiledTable& file, const FactMap& in_force) {
  const auto held = in_force.get<TableStamp>(fact::kStamp);
  if (!held) return {Kind::kSuccessor};
  if (held->serial == file.stamp.serial) return {Kind::kNothingNew};
  const bool is_seen = in_force.contains(fact::seen(file.stamp.serial)) ||
                       (file.stamp.is_from_before_log && file.stamp.serial < held->covers_before);
  if (!is_seen && file.succeeds(*held)) return {Kind::kSuccessor};
  const Rights running = table_in(in_force).value_or(Rights{});
  const Rights filed = file.rights();
  if (is_seen) {
    // A plan that is applied is meant to override the hosts' files.
    const bool is_overtaken =
        filed.is_complete && std::max(filed.planned_at, running.applied_at) < running.planned_at;
    std::string changes = is_overtaken ? describe_replacement(running, filed) : "";
    return {changes.empty() ? Kind::kNothingNew : Kind::kOvertaken, std::move(changes)};
  }
  std::string changes = describe_replacement(running, filed);
  if (changes.empty()) changes = describe_hidden_changes(running, filed);
  return {changes.empty() ? Kind::kSuccessor : Kind::kUnforeseen, std::move(changes)};
}

}  // namespace lockstep
