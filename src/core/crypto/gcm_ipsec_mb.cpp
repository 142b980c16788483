#include "core/crypto/gcm.h"

#ifdef __x86_64__

#include <intel-ipsec-mb.h>
#include <sodium.h>

namespace lockstep {
namespace {

/// Only a table of the routines that suit this processor, so threads may share it.
IMB_MGR* routines() {
  static IMB_MGR* const manager = []() -> IMB_MGR* {
    IMB_MGR* fresh = alloc_mb_mgr(0);
    if (fresh == nullptr) return nullptr;
    // The library asks only the processor, but a kernel or hypervisor may have turned AVX off.
    if (!__builtin_cpu_supports("avx")) fresh->features &= ~IMB_FEATURE_AVX;
    if (!__builtin_cpu_supports("avx512f")) fresh->features &= ~IMB_FEATURE_AVX512F;
    init_mb_mgr_auto(fresh, nullptr);
    if (imb_get_errno(fresh) == 0) return fresh;
    free_mb_mgr(fresh);
    return nullptr;
  }();
  return manager;
}

class IpsecMbGcm final : public Gcm {
 public:
  explicit IpsecMbGcm(const SecretSeed& key) { routines()->gcm256_pre(key.data(), &key_); }
  ~IpsecMbGcm() override { sodium_memzero(&key_, sizeof key_); }

  void seal(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    transform(routines()->gcm256_enc, iv, associated, text, tag);
  }

  bool open(const Iv& iv, ByteView associated, MutableBytes text, Tag tag) override {
    std::array<std::uint8_t, kTagBytes> expected{};
    transform(routines()->gcm256_dec, iv, associated, text, expected);
    return crypto_verify_16(expected.data(), tag.data()) == 0;
  }

  [[nodiscard]] std::shared_ptr<Gcm> clone() const override {
    return std::make_shared<IpsecMbGcm>(*this);
  }

 private:
  void transform(aes_gcm_enc_dec_t routine, const Iv& iv, ByteView associated, MutableBytes text,
                 Tag tag) const {
    gcm_context_data scratch;
    routine(&key_, &scratch, text.data(), text.data(), text.size(), iv.data(), associated.data(),
            associated.size(), tag.data(), tag.size());
  }

  alignas(64) gcm_key_data key_{};
};

}  // namespace

std::shared_ptr<Gcm> make_ipsec_mb_gcm(const SecretSeed& key) {
  return routines() != nullptr ? std::make_shared<IpsecMbGcm>(key) : nullptr;
}

}  // namespace lockstep

#else

std::shared_ptr<lockstep::Gcm> lockstep::make_ipsec_mb_gcm(const SecretSeed& /*key*/) {
  return nullptr;
}

#endif
