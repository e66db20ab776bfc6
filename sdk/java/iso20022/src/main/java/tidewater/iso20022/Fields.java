package tidewater.iso20022;

import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * The fields that a message may have. Each is obeyed, or is harmless: it says nothing of whether,
 * when, how much or whom to pay. Any other is refused. docs/spec/iso20022.md says which is which.
 * One list serves all versions, which agree in the order of the fields that they share.
 */
final class Fields {
  /** For each element, its children in the schema's order. Others are taken or left as a whole. */
  private static final Map<String, List<String>> CHILDREN =
      Stream.of(
              """
              DataPDU: Revision Header Body LAU;
              Header: Message;
              FIToFICstmrCdtTrf: GrpHdr CdtTrfTxInf;
              PmtRtr: GrpHdr OrgnlGrpInf TxInf;
              AppHdr: CharSet Fr To BizMsgIdr MsgDefIdr BizSvc MktPrctc CreDt BizPrcgDt CpyDplct
                PssblDplct Prty Sgntr Rltd;
              GrpHdr: MsgId CreDtTm XpryDtTm BtchBookg NbOfTxs CtrlSum GrpRtr TtlIntrBkSttlmAmt
                TtlRtrdIntrBkSttlmAmt IntrBkSttlmDt SttlmInf PmtTpInf InstgAgt InstdAgt;
              SttlmInf: SttlmMtd ClrSys;
              CdtTrfTxInf: PmtId PmtTpInf IntrBkSttlmAmt IntrBkSttlmDt SttlmPrty SttlmTmReq
                AccptncDtTm PoolgAdjstmntDt AddtlDtTm InstdAmt XchgRate ChrgBr ChrgsInf
                PrvsInstgAgt PrvsInstgAgtAcct PrvsInstgAgt1
                PrvsInstgAgt1Acct PrvsInstgAgt2 PrvsInstgAgt2Acct PrvsInstgAgt3 PrvsInstgAgt3Acct
                InstgAgt InstdAgt UltmtDbtr InitgPty Dbtr DbtrAcct DbtrAgt CdtrAgt Cdtr CdtrAcct
                UltmtCdtr InstrForCdtrAgt Purp RgltryRptg Tax RltdRmtInf RmtInf;
              TxInf: RtrId OrgnlGrpInf OrgnlInstrId OrgnlEndToEndId OrgnlTxId OrgnlUETR
                OrgnlClrSysRef OrgnlIntrBkSttlmAmt OrgnlIntrBkSttlmDt PmtTpInf RtrdIntrBkSttlmAmt
                IntrBkSttlmDt SttlmPrty SttlmTmReq RtrdInstdAmt XchgRate ChrgBr ChrgsInf ClrSysRef
                InstgAgt InstdAgt RtrChain RtrRsnInf OrgnlTxRef;
              RtrChain: UltmtDbtr Dbtr DbtrAcct InitgPty DbtrAgt PrvsInstgAgt1 PrvsInstgAgt2
                PrvsInstgAgt3 CdtrAgt Cdtr CdtrAcct UltmtCdtr;
              AddtlDtTm: AccptncDtTm PoolgAdjstmntDt XpryDtTm;
              InstrForCdtrAgt: Cd InstrInf;
              PmtId: InstrId EndToEndId TxId UETR ClrSysRef;
              PmtTpInf: InstrPrty ClrChanl SvcLvl LclInstrm CtgyPurp;
              SttlmTmReq: TillTm FrTm RjctTm;
              ChrgsInf: Amt Agt Pty;
              DbtrAgt: FinInstnId BrnchId;
              CdtrAgt: FinInstnId BrnchId;
              FinInstnId: BIC BICFI ClrSysMmbId LEI Nm PstlAdr Othr;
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

  static List<String> childrenOf(String name) {
    return CHILDREN.get(name);
  }

  /** Throws IllegalArgumentException if the element holds a field that is refused. */
  static void check(Part part) {
    if (part.name().equals("InstrForCdtrAgt")) {
      String code = part.optional("Cd", "[A-Z]{4}").orElse("");
      Part.check(code.matches("PHOB|TELB"), "InstrForCdtrAgt may only ask to advise the creditor");
    }
    List<String> names = childrenOf(part.name());
    if (names != null) {
      part.checkSequence(names);
      // The parties of a return have another form, and only inform.
      if (!part.name().equals("RtrChain")) {
        part.children().forEach(Fields::check);
      }
    }
  }
}
