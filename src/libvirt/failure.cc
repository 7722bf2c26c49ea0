#include "libvirt/failure.h"

#include <fmt/core.h>

#include <cstdio>
#include <cstring>
#include <string>

#include "libvirt/guest_leases.h"
#include "libvirt/sanlock_api.h"

namespace tenure::libvirt {
namespace {

constexpr int kHighestOwnResult = -200;

thread_local int last_result = 0;
thread_local std::string last_sentence;

int result_for(ErrorCode code) {
  switch (code) {
    case ErrorCode::kBusy:
    case ErrorCode::kTimeout:
      return SANLK_ACQUIRE_IDLIVE;
    case ErrorCode::kOutdated:
      return SANLK_ACQUIRE_LVER;
    default:
      return SANLK_ERROR;
  }
}

}  // namespace

int fail(const Error& error, std::string_view prefix) {
  last_sentence = fmt::format("{}Tenure: {}", prefix, sentence_for(error));
  return last_result = result_for(error.code);
}

int refuse(std::string_view why) { return fail({ErrorCode::kRefused, std::string(why)}); }

int unsupported(std::string_view what) { return refuse(fmt::format("{} is not supported", what)); }

int not_for_this_program(const char* call) {
  std::fprintf(
      stderr, "%s is not supported: this libsanlock_client is Tenure's, for libvirt and lvmlockd\n",
      call);
  return unsupported(call);
}

}  // namespace tenure::libvirt

const char* sanlock_strerror(int rv) {
  using namespace tenure::libvirt;
  if (rv >= 0) return "Success";
  if (rv == last_result) return last_sentence.c_str();
  return rv > kHighestOwnResult ? std::strerror(-rv) : "Tenure: an earlier call failed";
}
