#include "core/link/admission.h"

#include <algorithm>

#include "core/base/host_name.h"

namespace lockstep {
namespace {

RunningDate reached_by_most(std::vector<RunningDate> hosts) {
  const auto median = hosts.begin() + ((std::ssize(hosts) - 1) / 2);
  std::ranges::nth_element(hosts, median);
  return *median;
}

}  // namespace

void Admission::set_peer_dates(LocalTime now, std::vector<HostDate> dates) {
  peer_dates_ = std::move(dates);
  std::vector<RunningDate> hosts;
  for (const auto& [id, date] : peer_dates_) hosts.push_back(date);
  if (host_date_) hosts.push_back(*host_date_);
  hosts_date_ = hosts.size() > 1 ? reached_by_most(std::move(hosts)).at(now) : UtcTime{};
}

void Admission::set_host_date(LocalTime now, UtcTime date) {
  host_date_ = RunningDate::from(now, date);
  host_has_reached_ = date;
}

bool Admission::is_expired_source(const Certificate& certificate) const {
  // The machine that made this node's key may have had a wrong date too.
  const UtcTime own_date = std::min(own_issue_, host_has_reached_);
  return certificate.role == Role::kSource && std::max(hosts_date_, own_date) > certificate.expires;
}

std::optional<UtcTime> Admission::agreed_date(LocalTime now,
                                              std::optional<HostDate> newcomer) const {
  if (!source_date_) return std::nullopt;
  std::vector<RunningDate> hosts;
  for (const auto& [id, date] : peer_dates_) {
    if (!newcomer || id != newcomer->first) hosts.push_back(date);
  }
  if (newcomer) hosts.push_back(newcomer->second);
  hosts.push_back(host_date_.value_or(*source_date_));
  return std::min(*source_date_, reached_by_most(std::move(hosts))).at(now);
}

void Admission::revoke(NodeId node, UtcTime issued) {
  UtcTime& limit = revoked_.try_emplace(node, issued).first->second;
  limit = std::max(limit, issued);
}

bool Admission::is_revoked(std::string_view node, UtcTime issued) const {
  if (revoked_.empty()) return false;
  const auto found = revoked_.find(node_id(key_name(node)));
  return found != revoked_.end() && issued <= found->second;
}

std::optional<wire::Reason> Admission::objection(LocalTime now, const Certificate& certificate,
                                                 std::optional<RunningDate> newcomer) const {
  if (is_revoked(certificate.name, certificate.issued)) return wire::Reason::kRevoked;
  if (is_expired_source(certificate)) return wire::Reason::kExpired;
  if (!source_date_ || source_date_->at(now) <= certificate.expires) return std::nullopt;
  const auto its_word =
      newcomer ? std::optional(HostDate(certificate.id(), *newcomer)) : std::nullopt;
  if (agreed_date(now, its_word) > certificate.expires) return wire::Reason::kExpired;
  return std::nullopt;
}

std::string_view explain(wire::Reason reason) {
  switch (reason) {
    case wire::Reason::kOtherVersion:
      return "the two speak different versions of the protocol";
    case wire::Reason::kFeed:
      return "the two belong to different feeds";
    case wire::Reason::kAuthority:
      return "their keys were not made with the same admitting key";
    case wire::Reason::kRevoked:
      return "the key is revoked";
    case wire::Reason::kExpired:
      return "the key has expired";
    case wire::Reason::kSameName:
      return "both use the same node name; admit each machine under its own";
    case wire::Reason::kDuplicate:
      return "another host already runs with that key; admit each host under its own name";
    case wire::Reason::kLevel:
      return "their releases are too far apart; upgrade the older one";
    case wire::Reason::kFull:
      return "there is no room for another link";
  }
  return "of a reason that this version does not know";
}

}  // namespace lockstep
