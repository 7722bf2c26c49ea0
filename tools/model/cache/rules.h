#pragma once

#include <array>
#include <string_view>

namespace tenure::model::cache {

// What a run may go without. journal/flags-and-notes.md states each under the same name.
enum class Rule {
  // A claim
  kClaimOpensGate,
  kClaimRaisesFlag,
  kFlagMustStand,
  kLookAfterSecondFlag,
  kNonceIsSentOnce,
  kPageOnEachConnection,
  // A search
  kFlagsAfterClaim,
  kHeadAfterClaim,
  kBadCellIsStale,
  kBadGateIsOpen,
  kBadPageMatches,
  kWriterSeeksReaders,
  // A note
  kPagesAfterFlag,
  kNoteHasOwnNonce,
  kNoteHasFloor,
  kNoteKeepsTheDead,
  // A page
  kPageHasFloor,
  kDebtHasSlot,
  kBequestHasSlot,
  kHeirRaisesFloor,
  kDeadGiverRaisesFloor,
  // A large batch
  kCallAfterPages,
  kSweepAfterCall,
  kReplyAfterFlags,
  kReplyNamesLaterCall,
  // A host without pages
  kTableFlagAfterRecord,
  kRecordsAfterFlag,
  kBadRecordIsListed,
  kTableNoteFirst,
  kSweepBeforePaged,
  kHeirStartsUnpaged,
  // Disks that forget
  kUntrustedReadsAll,
  kAuditOpensGates,
  kCacheNeedsVoucher,
  kAuditChecksPages,
  kAuditChecksGates,
  kDeadLaggardIsPosted,
  kAuditSweepsEveryDisk,
  kAuditSweepsLast,
  kAuditRefreshesTable,
  // Progress
  kCallTimesOut,
  kReadersMend,

  kNone
};

inline constexpr std::array<std::string_view, static_cast<size_t>(Rule::kNone)> kRuleNames{
    "claim-opens-gate",       "claim-raises-flag",       "flag-must-stand",
    "look-after-second-flag", "nonce-is-sent-once",      "page-on-each-connection",
    "flags-after-claim",      "head-after-claim",        "bad-cell-is-stale",
    "bad-gate-is-open",       "bad-page-matches",        "writer-seeks-readers",
    "pages-after-flag",       "note-has-own-nonce",      "note-has-floor",
    "note-keeps-the-dead",    "page-has-floor",          "debt-has-slot",
    "bequest-has-slot",       "heir-raises-floor",       "dead-giver-raises-floor",
    "call-after-pages",       "sweep-after-call",        "reply-after-flags",
    "reply-names-later-call", "table-flag-after-record", "records-after-flag",
    "bad-record-is-listed",   "table-note-first",        "sweep-before-paged",
    "heir-starts-unpaged",    "untrusted-reads-all",     "audit-opens-gates",
    "cache-needs-voucher",    "audit-checks-pages",      "audit-checks-gates",
    "dead-laggard-is-posted", "audit-sweeps-every-disk", "audit-sweeps-last",
    "audit-refreshes-table",  "call-times-out",          "readers-mend"};
static_assert(!kRuleNames.back().empty());

}  // namespace tenure::model::cache
