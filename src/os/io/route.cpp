#include "os/io/route.h"

#include <linux/rtnetlink.h>
#include <sys/socket.h>

#include <array>
#include <cstring>

#include "os/net/file_descriptor.h"

namespace lockstep::io {
namespace {

struct Question {
  nlmsghdr header{};
  rtmsg route{};
  rtattr interface_header{.rta_len = RTA_LENGTH(sizeof(int)), .rta_type = RTA_OIF};
  int interface = 0;
  rtattr address_header{.rta_type = RTA_DST};
  decltype(Address::ip) address{};
};

constexpr std::string_view kFailure = "cannot read the routing table";

/// The kernel's answers of `answer_type`, each as its `Head` and one attribute, which is empty if
/// it lacks that. There are none if the kernel refuses the question.
template <class Head>
std::vector<std::pair<Head, std::string>> ask_for(const nlmsghdr& question, int answer_type,
                                                  int attribute) {
  const FileDescriptor kernel(
      checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kFailure));
  checked(send(kernel.get(), &question, question.nlmsg_len, 0), kFailure);
  std::vector<std::pair<Head, std::string>> answers;
  alignas(nlmsghdr) std::array<char, 8192> buffer{};
  while (true) {
    ssize_t got = checked(recv(kernel.get(), buffer.data(), buffer.size(), 0), kFailure);
    for (auto* header = reinterpret_cast<nlmsghdr*>(buffer.data()); NLMSG_OK(header, got);
         header = NLMSG_NEXT(header, got)) {
      if (header->nlmsg_type != answer_type) return answers;
      const auto* head = static_cast<const Head*>(NLMSG_DATA(header));
      std::string& value = answers.emplace_back(*head, "").second;
      auto left = static_cast<int>(NLMSG_PAYLOAD(header, sizeof(Head)));
      for (const auto* item = reinterpret_cast<const rtattr*>(head + 1); RTA_OK(item, left);
           item = RTA_NEXT(item, left)) {
        if (item->rta_type == attribute)
          value.assign(static_cast<const char*>(RTA_DATA(item)), RTA_PAYLOAD(item));
      }
      if ((header->nlmsg_flags & NLM_F_MULTI) == 0) return answers;
    }
  }
}

/// The route's interface, or 0 if it has several.
std::optional<int> ask(const Address& address, int interface, unsigned flags) {
  const size_t size = address.is_v4() ? 4 : 16;
  Question question{.interface = interface};
  question.header = {.nlmsg_len = static_cast<std::uint32_t>(offsetof(Question, address) + size),
                     .nlmsg_type = RTM_GETROUTE,
                     .nlmsg_flags = NLM_F_REQUEST};
  question.route.rtm_family = address.is_v4() ? AF_INET : AF_INET6;
  question.route.rtm_flags = flags;
  question.address_header.rta_len = RTA_LENGTH(size);
  std::memcpy(question.address.data(), &address.ip[address.ip.size() - size], size);

  const auto routes = ask_for<rtmsg>(question.header, RTM_NEWROUTE, RTA_OIF);
  if (routes.empty()) return std::nullopt;
  int found = 0;
  routes.front().second.copy(reinterpret_cast<char*>(&found), sizeof found);
  return found;
}

}  // namespace

std::optional<int> interface_towards(const Address& address) { return ask(address, 0, 0); }

bool has_route(const Address& address, int interface) {
  // Given an interface, IPv4 otherwise assumes that any address is on its link.
  return ask(address, interface, interface != 0 ? RTM_F_FIB_MATCH : 0).has_value();
}

std::vector<std::pair<int, std::string>> all_queues() {
  struct {
    nlmsghdr header{};
    tcmsg queue{};
  } question;
  question.header = {.nlmsg_len = sizeof question,
                     .nlmsg_type = RTM_GETQDISC,
                     .nlmsg_flags = NLM_F_REQUEST | NLM_F_DUMP};
  std::vector<std::pair<int, std::string>> all;
  for (const auto& [queue, kind] : ask_for<tcmsg>(question.header, RTM_NEWQDISC, TCA_KIND))
    all.emplace_back(queue.tcm_ifindex, kind.substr(0, kind.find('\0')));
  return all;
}

}  // namespace lockstep::io
