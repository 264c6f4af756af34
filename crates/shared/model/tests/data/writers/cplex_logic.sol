<?xml version = "1.0" encoding="UTF-8" standalone="yes"?>
<CPLEXSolution version="1.2">
 <header
   problemName="logic"
   solutionName="incumbent"
   solutionIndex="-1"
   objectiveValue="-22"
   solutionTypeValue="3"
   solutionTypeString="primal"
   solutionStatusValue="101"
   solutionStatusString="integer optimal solution"
   solutionMethodString="mip"
   primalFeasible="1"
   dualFeasible="1"
   MIPNodes="0"
   MIPIterations="5"
   writeLevel="1"/>
 <quality
   epInt="1.0000000000000001e-05"
   epRHS="9.9999999999999995e-07"
   maxIntInfeas="0"
   maxPrimalInfeas="0"
   maxX="10"
   maxSlack="1"/>
 <linearConstraints>
  <constraint name="total" index="0" slack="0"/>
  <constraint name="demand" index="1" slack="-1"/>
 </linearConstraints>
 <indicatorConstraints>
  <constraint name="closed" index="0" slack="1e+20"/>
  <constraint name="linked" index="1" slack="1e+20"/>
 </indicatorConstraints>
 <variables>
  <variable name="a" index="0" value="0"/>
  <variable name="b" index="1" value="0"/>
  <variable name="c" index="2" value="2"/>
  <variable name="p" index="3" value="0"/>
  <variable name="q" index="4" value="2"/>
  <variable name="r" index="5" value="2"/>
  <variable name="on" index="6" value="1"/>
  <variable name="off" index="7" value="-0"/>
  <variable name="load" index="8" value="10"/>
  <variable name="batch" index="9" value="0"/>
  <variable name="crew" index="10" value="2"/>
 </variables>
</CPLEXSolution>
