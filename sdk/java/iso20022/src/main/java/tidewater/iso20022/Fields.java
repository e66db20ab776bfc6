package tidewater.iso20022;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The fields that a message may have. Each is obeyed, or is harmless: it says nothing of whether,
 * when, how much or whom to pay. Any other is refused. The SDK's README says which is which.
 */
final class Fields {
  /** For each element, its children in the schema's order. Others are taken or left as a whole. */
  private static final Map<String, List<String>> CHILDREN =
      Stream.of(
              """
              AppHdr: CharSet Fr To BizMsgIdr MsgDefIdr BizSvc MktPrctc CreDt CpyDplct PssblDplct
                Prty Sgntr Rltd;
              GrpHdr: MsgId CreDtTm BtchBookg NbOfTxs CtrlSum TtlIntrBkSttlmAmt IntrBkSttlmDt
                SttlmInf PmtTpInf InstgAgt InstdAgt;
              SttlmInf: SttlmMtd ClrSys;
              CdtTrfTxInf: PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmReq
                AccptncDtTm PoolgAdjstmntDt InstdAmt XchgRate ChrgBr ChrgsInf PrvsInstgAgt1
                PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct
                InstgAgt InstdAgt UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt CdtrAgt Cdtr CdtrAcct
                UltmtCdtr Purp RgltryRptg Tax RltdRmtInf RmtInf;
              PmtId: InstrId EndToEndId TxId UETR ClrSysRef;
              PmtTpInf: InstrPrty ClrChanl SvcLvl LclInstrm CtgyPurp;
              SttlmTmReq: TillTm FrTm RjctTm;
              ChrgsInf: Amt Agt;
              DbtrAgt: FinInstnId BrnchId;
              CdtrAgt: FinInstnId BrnchId;
              FinInstnId: BICFI ClrSysMmbId LEI Nm PstlAdr Othr;
              DbtrAcct: Id Tp Ccy Nm Prxy;
              CdtrAcct: Id Tp Ccy Nm Prxy;
              Dbtr: Nm PstlAdr Id CtryOfRes CtctDtls;
              Cdtr: Nm PstlAdr Id CtryOfRes CtctDtls;
              UltmtDbtr: Nm PstlAdr Id CtryOfRes CtctDtls;
              UltmtCdtr: Nm PstlAdr Id CtryOfRes CtctDtls;
              RmtInf: Ustrd Strd"""
                  .split(";\\s*"))
          .map(rule -> List.of(rule.split(":?\\s+")))
          .collect(Collectors.toMap(words -> words.get(0), words -> words.subList(1, words.size())));

  private Fields() {}

  /** Throws IllegalArgumentException if the element holds a field that is refused. */
  static void check(Part part) {
    List<String> names = CHILDREN.get(part.name());
    if (names != null) {
      part.checkSequence(names);
      part.children().forEach(Fields::check);
    }
  }
}
