/**
 * Pay through Tidewater, and verify every answer against genesis and the handovers since.
 *
 * <p>Any f of the 3f+1 validators may be dead, silent or lying. {@link tidewater.Client} fails over
 * past them, sends only the same signed bytes again, and returns nothing that it has not verified.
 */
package tidewater;
