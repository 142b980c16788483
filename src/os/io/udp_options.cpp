#include <regex>

#include "core/input/rtp_unwrapper.h"
#include "core/ts/packet.h"
#include "os/io/place.h"
#include "os/io/url_options.h"
#include "os/net/socket_address.h"

namespace lockstep::io::url_options {
namespace {

/// As ffmpeg's -fec has it, as decoders' menus show a matrix, or as a plain switch.
void read_fec(StreamUrl& url, const Option& option) {
  static const std::regex kFfmpeg(R"(prompeg(=[ld]=\d{1,3}(:[ld]=\d{1,3})?)?)");
  static const std::regex kSide(R"(([ld])=(\d+))");
  static const std::regex kColumnsByRows(R"((\d{1,3})x(\d{1,3}))");
  const std::string text = lower_case(option.value);
  fec::Matrix& matrix = url.fec.emplace();
  if (std::smatch sides; std::regex_match(text, sides, kColumnsByRows)) {
    matrix = {.columns = static_cast<unsigned>(std::stoi(sides[1])),
              .rows = static_cast<unsigned>(std::stoi(sides[2]))};
  } else if (std::regex_match(text, kFfmpeg)) {
    for (std::sregex_iterator side(text.begin(), text.end(), kSide), end; side != end; ++side) {
      ((*side)[1] == "l" ? matrix.columns : matrix.rows) = std::stoi((*side)[2]);
    }
  } else if (is_one_of(text, {"0", "false", "no", "off"})) {
    url.fec.reset();
  } else if (!is_one_of(text, {"", "1", "true", "yes", "on"})) {
    fail("write fec=1, or give its columns and rows, as in fec=10x5 or fec=prompeg=l=10:d=5");
  }
}

void check_fec(StreamUrl& url, std::optional<bool> row_fec) {
  if (!url.fec) {
    if (row_fec || url.fec_delay) fail("{} needs fec=1", row_fec ? "row_fec" : "latency");
    return;
  }
  fec::Matrix& matrix = *url.fec;
  matrix.has_row_fec = row_fec.value_or(true);
  if (url.port > 65535 - matrix.last_port_offset()) {
    fail("fec needs the ports 2 and 4 above the address's too");
  }
  if (url.is_input) return;
  // This host's queues and filters drop an offloaded run as one packet, and no matrix repairs that.
  url.offload = url.offload.value_or(false);
  if (url.transport != Transport::kRtp) fail("fec needs RTP's numbers; write rtp://");
  if (matrix.columns < (matrix.has_row_fec ? 4 : 1) || matrix.columns > 20 || matrix.rows < 4 ||
      matrix.rows > 20 || matrix.size() > 100) {
    fail(
        "fec must have 4 to 20 columns (from 1 with row_fec=0), 4 to 20 rows, and at most 100 "
        "datagrams in all");
  }
}

/// Returns whether the option was one of the socket's.
bool read_socket_option(StreamUrl& url, const Option& option) {
  const std::string_view key = option.key;
  if (is_one_of(key, {"buffer_size", "rcvbuf", "sndbuf"})) {
    option.raise(url.least_socket_bytes);
  } else if (key == "fifo_size") {
    // The socket's buffer is what holds datagrams here while their reader is busy.
    option.raise(url.least_socket_bytes, ts::kPacketBytes);
  } else if (is_one_of(key, {"reuse", "reuse_socket"})) {
    if (!option.is_default() && option.value != "auto") url.shares_port = option.flag();
  } else if (key == "broadcast") {
    url.may_broadcast = option.flag();
  } else if (key == "mcloop") {
    url.loops_back = option.flag();
  } else if (is_one_of(key, {"timeout", "rw_timeout"})) {
    if (option.is_default() || option.value == "0") return true;
    url.silence_fails_after = option.number<std::int64_t>(1, std::int64_t{1} << 40U) * 1us;
  } else {
    return false;
  }
  return true;
}

/// These can be only as they already are.
void check_fixed_option(const StreamUrl& url, const Option& option) {
  const std::string_view key = option.key;
  if (key == "overrun_nonfatal") {
    option.require(true, "a node logs an overrun, and goes on");
  } else if (key == "listen") {
    option.require(url.is_input, "an input listens, and an output sends");
  } else if (key == "connect") {
    if (url.is_input) option.require(false, "name the sender, as in rtp://SENDER@:PORT");
  } else if (key == "write_to_source") {
    option.require(false, "an output sends only to its own address");
  } else if (key == "multicast") {
    const std::optional<Address> address = HostPort{url.host}.numeric();
    if (address) option.require(is_multicast(*address), "that follows from the address");
  } else if (key == "max_delay") {
    const auto least = RtpUnwrapper::kPatience / 1us;
    if (url.is_input && !option.is_default() && option.number(0, INT_MAX) < least) {
      fail("max_delay must be at least {}: a missing datagram is waited for so long", least);
    }
  } else if (key == "reorder_queue_size") {
    if (option.value == "0") fail("remove reorder_queue_size: RTP is always put back in order");
  } else if (is_one_of(key, {"rtcpport", "rtcp_port", "localrtcpport", "local_rtcpport"})) {
    if (!option.is_default()) fail("remove {}: RTP goes without RTCP here", key);
  } else if (!is_one_of(key, {"burst_bits", "flush_packets"})) {
    // Those two hold anyway: a paced output sends one datagram at a time, and none is held back.
    fail_unknown(url, key,
                 url.is_input
                     ? "interface, source, fec or open"
                     : "pace, fill, offset, late, fec, offload, pkt_size, ttl, tos, interface or "
                       "localport");
  }
}

}  // namespace

void read_udp_options(StreamUrl& url, std::span<const Option> options) {
  std::optional<bool> row_fec;
  for (const Option& option : options) {
    const std::string_view key = option.key;
    if (url.is_input && is_one_of(key, {"source", "sources"})) {
      if (option.value.find(',') != std::string::npos) fail("{} takes one sender", key);
      url.sender = unbracketed(option.value);
    } else if (!url.is_input && key == "offload") {
      url.offload = option.flag();
    } else if (key == "fec") {
      read_fec(url, option);
    } else if (is_one_of(key, {"row_fec", "enable-row-fec"})) {
      row_fec = option.flag();
    } else if (url.is_input && key == "latency") {
      url.fec_delay = option.latency();
    } else if (key == "bitrate") {
      url.paced |= option.value != "0";
    } else if (!read_socket_option(url, option)) {
      check_fixed_option(url, option);
    }
  }
  check_fec(url, row_fec);
  if (url.is_input) url.latency = url.fec_delay.value_or(0s);
}

}  // namespace lockstep::io::url_options
