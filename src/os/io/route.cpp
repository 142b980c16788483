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

/// One attribute of the kernel's answer, which is a `Head` in a message of `answer_type`. It is
/// empty if the answer lacks it, and nothing if the kernel refuses the question.
template <class Head>
std::optional<std::string> ask_for(const nlmsghdr& question, int answer_type, int attribute) {
  struct Answer {
    nlmsghdr header{};
    Head head{};
    std::array<char, 4096> attributes{};
  };
  constexpr std::string_view kFailure = "cannot read the routing table";
  const FileDescriptor kernel(
      checked(socket(AF_NETLINK, SOCK_RAW | SOCK_CLOEXEC, NETLINK_ROUTE), kFailure));
  checked(send(kernel.get(), &question, question.nlmsg_len, 0), kFailure);
  Answer answer;
  const ssize_t got = checked(recv(kernel.get(), &answer, sizeof answer, 0), kFailure);
  if (answer.header.nlmsg_type != answer_type) return std::nullopt;

  auto left = static_cast<int>(got - offsetof(Answer, attributes));
  for (const auto* item = reinterpret_cast<const rtattr*>(answer.attributes.data());
       RTA_OK(item, left); item = RTA_NEXT(item, left)) {
    if (item->rta_type == attribute) {
      return std::string(static_cast<const char*>(RTA_DATA(item)), RTA_PAYLOAD(item));
    }
  }
  return "";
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

  const std::optional<std::string> index = ask_for<rtmsg>(question.header, RTM_NEWROUTE, RTA_OIF);
  if (!index) return std::nullopt;
  int found = 0;
  index->copy(reinterpret_cast<char*>(&found), sizeof found);
  return found;
}

}  // namespace

std::optional<int> interface_towards(const Address& address) { return ask(address, 0, 0); }

bool has_route(const Address& address, int interface) {
  // Given an interface, IPv4 otherwise assumes that any address is on its link.
  return ask(address, interface, interface != 0 ? RTM_F_FIB_MATCH : 0).has_value();
}

std::string queue_of(int interface) {
  struct {
    nlmsghdr header{};
    ifinfomsg link{};
  } question;
  question.header = {
      .nlmsg_len = sizeof question, .nlmsg_type = RTM_GETLINK, .nlmsg_flags = NLM_F_REQUEST};
  question.link.ifi_index = interface;
  const std::string name =
      ask_for<ifinfomsg>(question.header, RTM_NEWLINK, IFLA_QDISC).value_or("");
  return name.substr(0, name.find('\0'));
}

}  // namespace lockstep::io
