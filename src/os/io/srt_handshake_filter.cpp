#include "os/io/srt_handshake_filter.h"

#include <linux/filter.h>
#include <sys/socket.h>

#include <vector>

namespace lockstep::io {
namespace {

// Places in a datagram, with its UDP header, by section 3.2.1 of draft-sharabayko-srt.
constexpr std::uint32_t kControlType = 8;
constexpr std::uint32_t kWindow = 40;
constexpr std::uint32_t kStep = 44;
constexpr std::uint32_t kExtensions = 72;
constexpr std::uint32_t kHandshake = 0x8000;
/// The first step, for which a listener allocates nothing.
constexpr std::uint32_t kInduction = 1;
constexpr std::uint32_t kFilterExtension = 7;

/// libsrt's largest buffer of 2 GiB, in packets of 1 KiB.
constexpr std::uint32_t kLargestWindow = 1U << 21U;
/// libsrt sends at most six.
constexpr int kMostExtensions = 8;
/// "fec,cols:999,rows:-999,layout:staircase,arq:always" has thirteen.
constexpr std::uint32_t kMostFilterWords = 14;
constexpr std::uint32_t kMostDigits = 3;

constexpr std::uint32_t kPass = ~0U;
constexpr std::uint32_t kDrop = 0;

/// Classic BPF, which has no loops, and drops a datagram that it reads past the end of.
class Program {
 public:
  void add(int code, std::uint32_t value = 0, std::uint8_t if_so = 0, std::uint8_t if_not = 0) {
    steps.push_back({static_cast<std::uint16_t>(code), if_so, if_not, value});
  }
  void end_if(int test, std::uint32_t value, std::uint32_t verdict) {
    add(BPF_JMP | test, value, 0, 1);
    add(BPF_RET, verdict);
  }
  void end_unless(int test, std::uint32_t value, std::uint32_t verdict) {
    add(BPF_JMP | test, value, 1, 0);
    add(BPF_RET, verdict);
  }

  std::vector<sock_filter> steps;
};

/// Leaves X at the filter's extension. Each begins with its kind and its length in words.
void find_filter(Program& program) {
  program.add(BPF_LDX | BPF_IMM, kExtensions);
  for (int extension = 0; extension < kMostExtensions; ++extension) {
    program.add(BPF_LD | BPF_LEN);
    program.end_unless(BPF_JGT | BPF_X, 0, kPass);
    program.add(BPF_LD | BPF_H | BPF_IND, 0);
    program.add(BPF_JMP | BPF_JEQ, kFilterExtension, 5, 0);
    program.add(BPF_LD | BPF_H | BPF_IND, 2);
    program.add(BPF_ALU | BPF_ADD, 1);
    program.add(BPF_ALU | BPF_MUL, 4);
    program.add(BPF_ALU | BPF_ADD | BPF_X);
    program.add(BPF_MISC | BPF_TAX);
  }
  program.add(BPF_LD | BPF_H | BPF_IND, 0);
  program.end_unless(BPF_JEQ, kFilterExtension, kDrop);
}

/// The filter is text, of which each word has its first letter in its lowest byte.
void refuse_long_numbers(Program& program) {
  enum : std::uint8_t { kWords, kWord, kDigits };
  program.add(BPF_LD | BPF_H | BPF_IND, 2);
  program.end_if(BPF_JGT, kMostFilterWords, kDrop);
  program.add(BPF_ST, kWords);
  program.add(BPF_LD | BPF_IMM, 0);
  program.add(BPF_ST, kDigits);
  for (std::uint32_t word = 1; word <= kMostFilterWords; ++word) {
    program.add(BPF_LD | BPF_MEM, kWords);
    program.end_unless(BPF_JGE, word, kPass);
    program.add(BPF_LD | BPF_W | BPF_IND, 4 * word);
    program.add(BPF_ST, kWord);
    for (const std::uint32_t shift : {0, 8, 16, 24}) {
      program.add(BPF_LD | BPF_MEM, kWord);
      program.add(BPF_ALU | BPF_RSH, shift);
      program.add(BPF_ALU | BPF_AND, 0xff);
      program.add(BPF_ALU | BPF_SUB, '0');
      // Anything but a digit ends the number.
      program.add(BPF_JMP | BPF_JGT, 9, 4, 0);
      program.add(BPF_LD | BPF_MEM, kDigits);
      program.add(BPF_ALU | BPF_ADD, 1);
      program.add(BPF_JMP | BPF_JGT, kMostDigits, 0, 2);
      program.add(BPF_RET, kDrop);
      program.add(BPF_LD | BPF_IMM, 0);
      program.add(BPF_ST, kDigits);
    }
  }
  program.add(BPF_RET, kPass);
}

}  // namespace

void filter_handshakes(const UdpSocket& port, SrtCalls passed) {
  Program program;
  program.add(BPF_LD | BPF_H | BPF_ABS, kControlType);
  program.end_unless(BPF_JEQ, kHandshake, kPass);
  program.add(BPF_LD | BPF_W | BPF_ABS, kWindow);
  program.end_if(BPF_JGT, kLargestWindow, kDrop);
  if (passed == SrtCalls::kHalf) {
    program.add(BPF_LD | BPF_W | BPF_ABS, kStep);
    program.end_if(BPF_JEQ, kInduction, kPass);
    program.add(BPF_LD | BPF_W | BPF_ABS, SKF_AD_OFF + SKF_AD_RANDOM);
    program.end_if(BPF_JSET, 1, kDrop);
  }
  find_filter(program);
  refuse_long_numbers(program);
  const sock_fprog filter{static_cast<std::uint16_t>(program.steps.size()), program.steps.data()};
  checked(setsockopt(port.descriptor(), SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter),
          "cannot guard an SRT port");
}

}  // namespace lockstep::io
