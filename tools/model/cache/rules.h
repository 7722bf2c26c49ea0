#pragma once

#include <array>
#include <string_view>

namespace tenure::model::cache {

// What a run may go without. journal/flags-and-notes.md states each under the same name.
enum class Rule {
  kClaimRaisesFlag,
  kFlagMustStand,
  kLookAfterSecondFlag,
  kNonceIsSentOnce,
  kClaimOpensGate,
  kPageOnEachConnection,

  kFlagsAfterClaim,
  kGatesAfterClaim,
  kBadCellIsStale,
  kBadGateIsOpen,
  kBadPageMatches,
  kWriterSeeksReaders,

  kPagesAfterFlag,
  kNoteHasOwnNonce,
  kNoteHasFloor,
  kNoteKeepsTheDead,

  kPageHasFloor,
  kFullPageMatches,
  kDebtHasSlot,
  kBequestHasSlot,
  kHeirRaisesFloor,
  kDeadGiverRaisesFloor,

  kCallAfterPages,
  kSweepAfterCall,
  kReplyAfterFlags,
  kReplyNamesLaterCall,

  kUntrustedReadsAll,
  kAuditChecksPages,
  kLaggardsAreSuspects,
  kAuditSweepsEveryDisk,
  kAuditSweepsLast,
  kAuditOpensGates,
  kVouchWithoutLaggards,

  kCallTimesOut,
  kReadersMend,

  kNone
};

inline constexpr std::array<std::string_view, static_cast<size_t>(Rule::kNone)> kRuleNames{
    "claim-raises-flag", "flag-must-stand", "look-after-second-flag", "nonce-is-sent-once",
    "claim-opens-gate", "page-on-each-connection",
    "flags-after-claim", "gates-after-claim", "bad-cell-is-stale", "bad-gate-is-open",
    "bad-page-matches", "writer-seeks-readers",
    "pages-after-flag", "note-has-own-nonce", "note-has-floor", "note-keeps-the-dead",
    "page-has-floor", "full-page-matches", "debt-has-slot", "bequest-has-slot",
    "heir-raises-floor", "dead-giver-raises-floor",
    "call-after-pages", "sweep-after-call", "reply-after-flags", "reply-names-later-call",
    "untrusted-reads-all", "audit-checks-pages", "laggards-are-suspects",
    "audit-sweeps-every-disk", "audit-sweeps-last", "audit-opens-gates", "vouch-without-laggards",
    "call-times-out", "readers-mend"};
static_assert(!kRuleNames.back().empty());

}  // namespace tenure::model::cache
